// Runs every call with both clusters' endpoints before, during and after a switchover into more shards.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { Client, type ErrorCode, hasCode } from "../src/index.js";
import { startDevCluster } from "./dev-cluster.js";
import { collectElements, TIMEOUT_MS, waitUntil } from "./support.js";

const PREFIX = "own:";
/** No cluster has reached it, and only a primary says that its erasure is pending. */
const FUTURE_REVISION = "ffffffff7fffffffffffffff";

const { binary, credentials, readFirstNode, readToken } = await startDevCluster(
  256,
  ["--nodes=3", "--shards=4", "--standby", "--standby-shards=8"],
  [["scoped", `--accounts=${PREFIX}`, "--allow=read,write,changes,delete-account,rollback"]],
);
const [source, standby] = [readFirstNode().http_url, readFirstNode("standby").http_url];
const ca = `${credentials}/client/ca.crt`;

/** The account has the record c/k with the value "old" at the time past, and "new" since. */
type Probe = (client: Client, account: string, past: Date) => Promise<unknown>;

const getGroupName = (account: string): string => account.slice(PREFIX.length);
const createWrite = (account: string) => ({ account, operations: [{ collection: "c", key: "other", value: "" }] });
const pollGroup = (client: Client, account: string, since: Date) =>
  client.pollGroup(getGroupName(account), { since, accountPrefix: account, partitionCount: 1, leaseMs: 1000 });
const listValues = async (records: AsyncIterable<{ value: Buffer }>): Promise<string[]> =>
  (await collectElements(records)).map(({ value }) => String(value));

const PROBES: Record<Exclude<keyof Client, "close">, Probe> = {
  get: async (client, account) => assert.equal(String((await client.get(account, "c", "k")).value), "new"),
  getIfChanged: (client, account) => client.getIfChanged(account, "c", "k", FUTURE_REVISION),
  getAccountRevision: (client, account) => client.getAccountRevision(account),
  waitForAccount: (client, account) => client.waitForAccount(account, { waitMs: TIMEOUT_MS }),
  list: (client, account) => client.list(account, "c"),
  readMany: async (client, account) => {
    const [result] = await client.readMany([{ account, collection: "c", key: "k" }], { atomic: true });
    assert.ifError(result?.error);
  },
  iterateRecords: (client, account) => collectElements(client.iterateRecords(account, "c")),
  iterateCollections: (client, account) => collectElements(client.iterateCollections(account)),
  listAccounts: async (client, account) =>
    assert((await client.listAccounts({ limit: 1000 })).accounts.some(({ name }) => name === account)),
  iterateAccounts: async (client, account) =>
    assert((await collectElements(client.iterateAccounts())).some(({ name }) => name === account)),

  put: (client, account) => client.put(account, "c", "other", ""),
  delete: (client, account) => client.delete(account, "c", "other"),
  deleteAccount: (client, account) => client.deleteAccount(account),
  add: (client, account) => client.add(account, "c", "count", 1),
  append: (client, account) => client.append(account, "c", ""),
  write: (client, account) => client.write(createWrite(account)),
  apply: (client, account) => client.apply(createWrite(account)),

  openSnapshot: async (client, account, at) =>
    assert.deepEqual(await listValues(await client.openSnapshot(account, { at })), ["old"]),
  exportAccount: async (client, account) => assert.deepEqual(await listValues(client.exportAccount(account)), ["new"]),
  rollBackAccount: async (client, account, at) =>
    assert.equal((await client.rollBackAccount(account, { at, dryRun: true })).restored.count, 1),
  backfill: async (client, account, since) => {
    const operations = ["other", "k"].map((key) => ({ collection: "c", key, value: "" }));
    assert.deepEqual((await client.backfill({ account, operations }, { since })).keptIndexes, [1]);
  },
  isErased: async (client, account) => assert.equal(await client.isErased(account, FUTURE_REVISION), false),
  getErasure: async (client, account) =>
    assert.equal((await client.getErasure(account, FUTURE_REVISION)).erased, false),

  readChanges: (client, accountPrefix, since) => client.readChanges({ since, accountPrefix }),
  followChanges: (client, accountPrefix, since) => client.followChanges({ since, accountPrefix }).next(),
  pollGroup,
  commitGroup: async (client, account, since) =>
    client.commitGroup(getGroupName(account), (await pollGroup(client, account, since)).lease),
  getGroup: (client, account) => assert.rejects(client.getGroup(getGroupName(account)), { code: "not_found" }),
  restartGroup: (client, account) => assert.rejects(client.restartGroup(getGroupName(account)), { code: "not_found" }),
  deleteGroup: (client, account) => client.deleteGroup(getGroupName(account)),
};

/** The errors that the manual allows for a probe which spans the switchover. */
const ENDED_BY_SWITCHOVER: Record<string, ErrorCode[]> = {
  rollBackAccount: ["cursor_expired"],
  pollGroup: ["cursor_expired"],
  commitGroup: ["cursor_expired", "condition_failed", "outcome_unknown"],
};

async function switchOver(): Promise<void> {
  const flags = ["--endpoint", standby, "--ca-file", ca, "--token-file", `${credentials}/client/admin.token`];
  // The check refuses it while a stall delays the reports.
  await waitUntil(() =>
    promisify(execFile)(binary, ["switchover", ...flags]).then(
      () => true,
      () => sleep(200, false),
    ),
  );
}

test("every call reaches the primary across a switchover", async (context) => {
  const createClient = (name: string, endpoints = [source, standby]): Client => {
    const token = readToken(name.endsWith("Accounts") ? "write" : "scoped");
    const client = new Client({ endpoints, tls: { ca: readFileSync(ca) }, token, timeoutMs: TIMEOUT_MS });
    context.after(() => client.close());
    return client;
  };
  // Each run has a client of its own, since any one call would lead a shared client to the primary.
  const createRuns = (...phases: string[]) =>
    Object.entries(PROBES).flatMap(([name, probe]) =>
      phases.map((phase) => ({ name, probe, client: createClient(name), account: `${PREFIX}${phase}-${name}-` })),
    );
  // A new client reaches either cluster first.
  const [before, during, after] = [createRuns("1", "2", "3", "4"), createRuns("during"), createRuns("after")];
  const writer = createClient("put", [source]);
  const putAll = (value: string) =>
    Promise.all([...before, ...during, ...after].map(({ account }) => writer.put(account, "c", "k", value)));
  await putAll("old");
  await sleep(50);
  const past = new Date();
  await sleep(50);
  await putAll("new");
  const runProbe = ({ probe, client, account }: (typeof before)[number], ...allowed: ErrorCode[]) =>
    probe(client, account, past).catch((cause: unknown) => {
      if (!hasCode(cause, ...allowed)) {
        throw new Error(`the probe of ${account} has failed: ${cause}`, { cause });
      }
    });

  await Promise.all(before.map((run) => runProbe(run).finally(() => run.client.close())));
  await Promise.all(after.map(({ client, account }) => client.getAccountRevision(account)));
  let isPromoted = false;
  await Promise.all([
    switchOver().finally(() => {
      isPromoted = true;
    }),
    ...during.map(async (run) => {
      while (!isPromoted) {
        await runProbe(run, ...(ENDED_BY_SWITCHOVER[run.name] ?? []));
        await sleep(200);
      }
    }),
  ]);
  await Promise.all(after.map((run) => runProbe(run)));
});
