import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import type { Client } from "../src/client.js";
import { formatChangePage, startFixture } from "./fixture.js";
import type { Request } from "./scripted-node.js";

type Send = (client: Client) => Promise<unknown>;

const CHANGES: Record<string, Send> = {
  backfill: (client) => client.backfill({ account: "alice", deleteAccount: true }, { since: 1n }),
  deleteGroup: (client) => client.deleteGroup("g"),
  restartGroup: (client) => client.restartGroup("g"),
  commitGroup: (client) => client.commitGroup("g", "lease"),
};
const pollGroup: Send = (client) => client.pollGroup("g");

interface Attempt {
  id?: string;
  isRepeat?: boolean;
}

/** Answers each attempt with the next of codes, where "" is a lost connection. */
async function runAttempts(
  context: TestContext,
  minorVersion: number,
  send: Send,
  codes: string[],
): Promise<{ attempts: Attempt[]; outcome: string }> {
  const { client, owner, other } = await startFixture(context, minorVersion);
  const attempts: Attempt[] = [];
  const handle = (request: Request): void => {
    const { body } = request;
    const code = codes[attempts.length];
    attempts.push(body[1] === 0 ? { id: body.toString("hex", 2, 18), isRepeat: body[18] === 1 } : {});
    if (code === "") {
      request.socket.destroy();
    } else {
      request.replyWithPart(code === "ok" ? formatChangePage() : JSON.stringify({ code }), code === "ok" ? 200 : 400);
    }
  };
  [owner.onRequest, other.onRequest] = [handle, handle];
  const outcome = await send(client).then(
    () => "ok",
    (error: { code: string }) => error.code,
  );
  return { attempts, outcome };
}

for (const [name, send] of Object.entries({ ...CHANGES, pollGroup })) {
  test(`a repeat of ${name} has the request ID of the ambiguous attempt`, async (context) => {
    for (const ambiguous of ["", "outcome_unknown"]) {
      const { attempts, outcome } = await runAttempts(context, 3, send, ["unavailable", ambiguous, "ok"]);
      const id = attempts[1]?.id;
      assert.equal(outcome, "ok");
      assert.ok(id !== undefined && attempts[0]?.id !== id);
      assert.deepEqual(attempts.slice(1), [
        { id, isRepeat: false },
        { id, isRepeat: true },
      ]);
    }
  });
}

for (const [name, send] of Object.entries(CHANGES)) {
  test(`an error after an unanswered attempt of ${name} leaves the outcome open`, async (context) => {
    assert.equal((await runAttempts(context, 3, send, ["", "cursor_expired"])).outcome, "outcome_unknown");
    assert.equal((await runAttempts(context, 3, send, ["unavailable", "cursor_expired"])).outcome, "cursor_expired");
  });

  test(`an unanswered ${name} is not repeated without a request ID`, async (context) => {
    assert.deepEqual(await runAttempts(context, 2, send, ["", "ok"]), { attempts: [{}], outcome: "outcome_unknown" });
  });
}

test("a poll replaces its expired request ID", async (context) => {
  const { attempts, outcome } = await runAttempts(context, 3, pollGroup, ["", "request_expired", "ok"]);
  assert.equal(outcome, "ok");
  assert.notEqual(attempts[2]?.id, attempts[0]?.id);
});
