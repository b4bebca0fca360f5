import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import test from "node:test";
import { promisify } from "node:util";

import { copyPrefix, replaceObject, waitForNewVersion } from "./objects.js";
import { createNode, createStatus } from "./fixtures.js";
import { openPage, startCluster, TIMEOUT_MS } from "./harness.js";

test("the page asks for a token and follows the death of a node", async (t) => {
  const { nodes, readToken } = await startCluster(t, { hasCredentials: true });
  const { page, errors } = await openPage(t);
  /** @type {string[]} */
  const urls = [];
  page.on("request", (request) => urls.push(request.url()));
  await page.goto(nodes[0].http_url);

  await page.getByLabel("Token").fill("wrong");
  await page.getByRole("button").click();
  await page.getByText("did not accept that token").waitFor();
  await page.getByLabel("Token").fill(readToken("monitor"));
  await page.getByRole("button").click();
  await page.getByText("Healthy").waitFor();
  await page.locator("#accounts", { hasText: "lacks the read permission" }).waitFor();
  await page.locator(".node.good").nth(nodes.length - 1).waitFor();
  assert.equal(await page.locator(".node").count(), nodes.length);

  await page.getByRole("button", { name: "Change token" }).click();
  await page.getByLabel("Token").fill(readToken("read"));
  await page.getByRole("button").click();
  await page.locator("#accounts", { hasText: "No request has reached" }).waitFor();

  process.kill(nodes[3].pid, "SIGKILL");
  await page.locator("#age-plot", { hasText: /≥.*Partial: without 1 silent node/ }).waitFor();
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

  await t.test("withdraws its advice while a request for the status is unanswered", async (t) => {
    const { page } = await openPage(t);
    let requestCount = 0;
    await page.route("**/v1/status", (route) => ++requestCount === 1 && route.fulfill({ json: createStatus({}) }));
    await page.goto(origin);
    await page.locator("#error", { hasText: "no reply in 2 s" }).waitFor();
    await page.locator("main.stale").waitFor();
    assert.equal(await page.getByText("safe to stop").count(), 0);
  });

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

  await t.test("lists a flood of small writes, and keeps numbers on one line on a phone", async (t) => {
    const { page } = await openPage(t);
    const rates = { node: "n0", reads_per_s: 123456, read_bytes_per_s: 9e8, refusals_per_s: 0 };
    const accounts = Array.from({ length: 10 }, (_, index) =>
      ({ ...rates, account: `did:plc:${"x".repeat(60)}${index}`, writes_per_s: 1234, written_bytes_per_s: 9e8 }));
    accounts.push({ ...rates, account: "flood", writes_per_s: 180000, written_bytes_per_s: 1e6 });
    await page.route("**/v1/top", (route) => route.fulfill({ json: { accounts } }));
    await page.setViewportSize({ width: 340, height: 700 });
    await page.goto(origin);
    await page.locator("#accounts tr", { hasText: /flood.*180,000/ }).waitFor();
    await page.locator("#bill td").first().waitFor();
    const wrapped = await page.locator("td, .figure strong").evaluateAll((cells) => cells.filter((cell) => {
      const range = new Range();
      range.selectNodeContents(cell);
      return new Set([...range.getClientRects()].map((line) => line.top)).size > 1;
    }).map((cell) => cell.textContent));
    assert.deepEqual(wrapped, []);
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
  });

  await t.test("leads from a busy account to its node, and shows a bucket outage until it ends", async (t) => {
    const { page, errors } = await openPage(t);
    const account = '<b id="injected">';
    const writeRecord = () => fetch(`${origin}/v1/accounts/${encodeURIComponent(account)}/records/c/k`, { method: "PUT", body: "v" }).then((reply) => reply.text()).catch(() => {});
    const load = setInterval(writeRecord, 50);
    t.after(() => clearInterval(load));
    await page.goto(origin);
    const { owner } = await (await fetch(`${origin}/v1/accounts/${encodeURIComponent(account)}/placement`)).json();
    await page.locator("#accounts tr", { hasText: account }).getByRole("link", { name: owner }).click();
    await page.locator(".node.selected strong", { hasText: owner }).waitFor();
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
      return (await fetch(`${origin}/v1/accounts/a?timeout=1m`)).status;
    };
    const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
    assert.equal(await writeFrom(`http://127.0.0.1:${port}`), 404);
    // The same request succeeds from the node's own origin, so its origin was the cause. A stall can refuse an attempt.
    const signal = AbortSignal.timeout(TIMEOUT_MS);
    while ((await writeFrom(origin)) !== 200) signal.throwIfAborted();
  });
});

test("the page names a wrong object for as long as it is wrong", async (t) => {
  const { nodes, bucket } = await startCluster(t, { hasCredentials: false, shardCount: 4, nodeFlags: ["--checkpoint-age=1s"] });
  const origin = nodes[0].http_url;
  let writeCount = 0;
  const writeRecord = () => fetch(`${origin}/v1/accounts/a${writeCount++ % 32}/records/c/k`, { method: "PUT", body: "v" }).then((reply) => reply.text()).catch(() => {});
  const load = setInterval(writeRecord, 50);
  t.after(() => clearInterval(load));
  const { page, errors } = await openPage(t);
  await page.goto(origin);

  const manifestKey = "shards/1/manifest";
  const getObjectURL = (/** @type {string} */ key) => `${bucket.url}/qshard/dev/${key}`;
  const readForeignObject = (/** @type {string} */ key) => readFileSync(new URL(`../../../testing/golden/testdata/v2/bucket/${key}`, import.meta.url));
  const stale = await waitForNewVersion(getObjectURL(manifestKey), "");
  await waitForNewVersion(getObjectURL(manifestKey), stale.etag);
  for (const { name, key, data, cause } of [
    // After a failover, the new owner has other evidence.
    { name: "a stale manifest", key: manifestKey, data: stale.data, cause: "(was stored before|a manifest covered it|may be an old version)" },
    { name: "a foreign manifest", key: manifestKey, data: readForeignObject(manifestKey), cause: "belongs to cluster" },
    { name: "a foreign map", key: "map", data: readForeignObject("map"), cause: "belongs to cluster" },
  ]) {
    await t.test(name, async () => {
      const original = await replaceObject(getObjectURL(key), data);
      const problem = page.locator("#problems .bad", { hasText: new RegExp(`another cluster: ${key}\\..*${cause}`) });
      await problem.waitFor();
      for (let refreshCount = 0; refreshCount < 5; ) {
        // After a stall, a node may time out or lack the reports of others.
        const status = await (await page.waitForResponse(/v1\/status/)).json().catch(() => ({}));
        if (status.nodes?.some((/** @type {{silent: boolean}} */ node) => node.silent) ?? true) {
          await page.waitForResponse(/v1\/status/);
          await problem.waitFor();
          continue;
        }
        refreshCount++;
        assert.equal(await problem.count(), 1);
        assert.match(await page.locator("#health").innerText(), /Critical: data corrupt.*do not stop/);
      }
      await replaceObject(getObjectURL(key), original);
      await page.getByText("Healthy").waitFor();
    });
  }

  await t.test("a node on a copy of the bucket exits, and never appears", async () => {
    await copyPrefix(`${bucket.url}/qshard`, "dev/", "copy/");
    const freePort = Number(new URL(bucket.url).port) + nodes.length + 1;
    const flags = [
      "--id=copied", "--rack=r", "--feed=f", "--shards=4", "--cache-dir=none", "--bucket=s3://qshard/copy", `--bucket-endpoint=${bucket.url}`,
      `--listen=127.0.0.1:${freePort}`, `--http-listen=127.0.0.1:${freePort + 1}`,
    ];
    const env = { AWS_ACCESS_KEY_ID: "test", AWS_SECRET_ACCESS_KEY: "test", AWS_REGION: "us-east-1", AWS_EC2_METADATA_DISABLED: "true" };
    await assert.rejects(promisify(execFile)(nodes[0].argv[0], ["node", ...flags], { env, timeout: TIMEOUT_MS }), /bucket is a copy/);
    await page.reload();
    await page.getByText("Healthy").waitFor();
    assert.equal(await page.locator(".node").count(), nodes.length);
  });
  assert.deepEqual(errors, []);
});

test("the page never advises a stop during a lasting fault of the bucket", async (t) => {
  // This outlasts every period after which a node forgets a failed or slow request.
  const observationMs = 15_000;
  const { nodes, bucket } = await startCluster(t, { hasCredentials: false, shardCount: 4 });
  const { page, errors } = await openPage(t);
  await page.goto(nodes[0].http_url);
  const configureBucket = (/** @type {object} */ settings) => fetch(`${bucket.url}/_admin/config`, { method: "POST", body: JSON.stringify(settings) });
  for (const { name, fault, repair, headline } of [
    { name: "failing PUTs", fault: { put_error_ratio: 1 }, repair: { put_error_ratio: 0 }, headline: "bucket errors" },
    { name: "slow PUTs", fault: { put_latency_ms: [6000, 6000] }, repair: { put_latency_ms: [50, 50] }, headline: "Critical: bucket slow" },
  ]) {
    await t.test(name, async () => {
      await page.getByText("safe to stop").waitFor();
      await configureBucket(fault);
      await page.locator("#health", { hasText: new RegExp(`${headline}.*do not stop`) }).waitFor();
      const deadlineMs = performance.now() + observationMs;
      for (let statusCount = 0; statusCount < 5 || performance.now() < deadlineMs; ) {
        // After a stall, a node may time out.
        const status = await (await page.waitForResponse(/v1\/status/)).json().catch(() => ({}));
        if ("ready" in status) statusCount++;
        assert.notEqual(status.ready, true, JSON.stringify(status.problems));
        assert.doesNotMatch(await page.locator("#health").innerText(), /safe to stop/);
      }
      await configureBucket(repair);
    });
  }
  await page.getByText("safe to stop").waitFor();
  assert.deepEqual(errors, []);
});

test("both pages name the primary, before and after a switchover", async (t) => {
  const { nodes, standby } = await startCluster(t, { hasCredentials: false, hasStandby: true, shardCount: 4 });
  assert.ok(standby);
  const [source, target] = [await openPage(t), await openPage(t)];
  /** @type {(page: import("playwright-core").Page, url: string, role: string) => Promise<string>} Returns the cluster's ID. */
  const loadPage = async (page, url, role) => {
    await page.goto(url);
    return (await page.locator("#identity", { hasText: ` · ${role} · ` }).innerText()).split(" ")[1];
  };
  const sourceID = await loadPage(source.page, nodes[0].http_url, "primary");
  const targetID = await loadPage(target.page, standby.nodes[0].http_url, "standby");
  const following = target.page.locator("#problems", { hasText: `Standby of cluster ${sourceID} · following` });
  await following.waitFor();

  await t.test("the standby's page shows that its source is paused", async () => {
    try {
      for (const node of nodes) process.kill(node.pid, "SIGSTOP");
      await target.page.locator("#problems", { hasText: "a pull has failed" }).waitFor();
    } finally {
      for (const node of nodes) process.kill(node.pid, "SIGCONT");
    }
  });

  // The switchover is refused, and changes nothing, until the standby has caught up.
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  const switchOver = () => promisify(execFile)(nodes[0].argv[0], ["switchover", `--endpoint=${standby.nodes[0].http_url}`]);
  while (await switchOver().then(() => false, (error) => (signal.aborted ? Promise.reject(error) : true)));

  await target.page.locator("#identity", { hasText: `cluster ${targetID} · primary · ` }).waitFor();
  await source.page.locator("#identity", { hasText: `cluster ${sourceID} · replaced as primary by cluster ${targetID} · ` }).waitFor();
  await source.page.locator("#shards .figure", { hasText: /4\s*stopped/ }).waitFor();
  assert.equal(await source.page.locator("#shards", { hasText: "serving" }).count(), 0);
  assert.equal(await target.page.getByText("Standby of cluster").count(), 0);
  assert.deepEqual([...source.errors, ...target.errors], []);
});
