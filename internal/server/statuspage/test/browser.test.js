import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import test from "node:test";

import { createNode, createStatus } from "./fixtures.js";
import { openPage, startCluster } from "./harness.js";

test("the page asks for a token and follows the death of a node", async (t) => {
  const { nodes, token } = await startCluster(t, { hasCredentials: true });
  const { page, errors } = await openPage(t);
  /** @type {string[]} */
  const urls = [];
  page.on("request", (request) => urls.push(request.url()));
  await page.goto(nodes[0].http_url);

  await page.getByLabel("Token").fill("wrong");
  await page.getByRole("button").click();
  await page.getByText("did not accept that token").waitFor();
  await page.getByLabel("Token").fill(token.trim());
  await page.getByRole("button").click();
  await page.getByText("Healthy").waitFor();
  await page.locator("#accounts", { hasText: "lacks the read permission" }).waitFor();
  assert.equal(await page.locator(".node.good").count(), nodes.length);

  process.kill(nodes[3].pid, "SIGKILL");
  await page.locator(".node.bad", { hasText: nodes[3].id }).waitFor();
  await page.locator("#problems", { hasText: nodes[3].id }).waitFor();

  process.kill(nodes[0].pid, "SIGTERM");
  await page.locator("main.stale").waitFor();
  assert.deepEqual(errors, []);
  assert.deepEqual(urls.filter((url) => !url.startsWith(nodes[0].http_url) || url.includes("?")), []);
});

test("a cluster without credentials", async (t) => {
  const { nodes, bucket } = await startCluster(t, { hasCredentials: false });
  const origin = nodes[0].http_url;

  await t.test("shows names as text", async (t) => {
    const { page, errors } = await openPage(t);
    const name = '<b id="injected">name</b>';
    const json = createStatus({
      cluster_id: name,
      nodes: [createNode({ id: name, rack: name, feed: name, state: name, address: name })],
      problems: [{ kind: "loss_reported", severity: name, summary: name, action: name }],
      failures: [{ node: name, job: name, shard: 1, message: name }],
      loss_reports: [{ shard: 1, epoch: 2, last_revision: name, time: "2027-01-01T00:00:00Z", acknowledged: false }],
    });
    await page.route("**/v1/status", (route) => route.fulfill({ json }));
    await page.goto(origin);
    await page.locator(".node", { hasText: name }).waitFor();
    assert.equal(await page.locator("#injected").count(), 0);
    assert.deepEqual(errors, []);
  });

  await t.test("names a busy account, and shows a bucket outage until it ends", async (t) => {
    const { page, errors } = await openPage(t);
    const account = '<b id="injected">';
    const writeRecord = () => fetch(`${origin}/v1/accounts/${encodeURIComponent(account)}/records/c/k`, { method: "PUT", body: "v" }).then((reply) => reply.text());
    const load = setInterval(writeRecord, 50);
    t.after(() => clearInterval(load));
    await page.goto(origin);
    await page.locator("#accounts", { hasText: account }).waitFor();
    await fetch(`${bucket.url}/_admin/config`, { method: "POST", body: '{"put_error_ratio": 1}' });
    await page.locator("#problems .bad", { hasText: "refuse all writes" }).waitFor();
    await page.locator("#health .bad", { hasText: "do not stop" }).waitFor();
    await fetch(`${bucket.url}/_admin/config`, { method: "POST", body: '{"put_error_ratio": 0}' });
    await page.getByText("Healthy").waitFor();
    assert.deepEqual(errors, []);
  });

  await t.test("refuses a write from a page on another port", async (t) => {
    const server = createServer((_, reply) => reply.end("another page")).listen(0, "127.0.0.1");
    await once(server, "listening");
    const { page } = await openPage(t);
    t.after(() => server.close());
    /** @type {(pageUrl: string) => Promise<number>} Returns the account's status after the attempt. */
    const writeFrom = async (pageUrl) => {
      await page.goto(pageUrl);
      await page.evaluate(async (url) => {
        const body = JSON.stringify({ operations: [{ op: "put", collection: "c", key: "k", value: "v" }] });
        await fetch(url, { method: "POST", mode: "no-cors", body }).catch(() => {});
      }, `${origin}/v1/accounts/a/writes`);
      return (await fetch(`${origin}/v1/accounts/a`)).status;
    };
    const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
    assert.equal(await writeFrom(`http://127.0.0.1:${port}`), 404);
    // The same request succeeds from the node's own origin, so its origin was the cause.
    assert.equal(await writeFrom(origin), 200);
  });
});
