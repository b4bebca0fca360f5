// Runs every call against `qshard dev`, with TLS and tokens, on the ports from QSHARD_BASE_PORT.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { type Change, Client, generateRequestId, type Operation, type StoredRecord } from "../src/index.js";
import { startDevCluster } from "./dev-cluster.js";
import { collectElements, listIndexes, TIMEOUT_MS, waitUntil } from "./support.js";

const { credentials, readFirstNode, readToken } = await startDevCluster(0, ["--shards=16"]);
const firstNode = readFirstNode();
const options = {
  endpoints: [firstNode.http_url],
  tls: { ca: readFileSync(`${credentials}/client/ca.crt`) },
  token: readToken("write"),
  timeoutMs: TIMEOUT_MS,
};
const client = new Client(options);

after(() => client.close());

const describeRecords = (records: StoredRecord[]): string[] => records.map(({ key, value }) => `${key}=${value}`);

async function putAll(account: string, keys: string[], value: string): Promise<void> {
  for (let offset = 0; offset < keys.length; offset += 1000) {
    await client.write({
      account,
      operations: keys.slice(offset, offset + 1000).map((key) => ({ collection: "c", key, value })),
    });
  }
}

async function takeChanges(cursor: string, count: number, limit?: number): Promise<Change[]> {
  const changes: Change[] = [];
  for await (const page of client.followChanges({ cursor, limit, signal: AbortSignal.timeout(TIMEOUT_MS) })) {
    changes.push(...page.changes);
    if (changes.length >= count) {
      break;
    }
  }
  return changes;
}

test("expiry, atomic reads and waits", async () => {
  const [account, collection] = ["expiring", "c"];
  await assert.rejects(client.waitForAccount(account, { waitMs: 10 }), { code: "not_found" });
  const created = client.waitForAccount(account, { waitMs: TIMEOUT_MS });
  const revision = await client.put(account, collection, "long", "v", { expiresInMs: 3_600_000 });
  assert.equal(await created, revision);
  assert.equal(await client.waitForAccount(account, { after: revision, waitMs: 10 }), revision);
  const long = await client.get(account, collection, "long");
  assert.ok(Math.abs(Number(long.expiresAt) - Date.now() - 3_600_000) < TIMEOUT_MS);

  // Only the record's expiry ends this wait.
  const after = await client.put(account, collection, "short", "v", { expiresInMs: 1 });
  const accountRevision = await client.waitForAccount(account, { after, waitMs: TIMEOUT_MS });
  assert.ok(accountRevision > after);
  const reads = [{ key: "long" }, {}, { key: "short" }, { limit: 0 }].map((read) => ({ account, collection, ...read }));
  const [record, page, absent, invalid] = await client.readMany(reads, { atomic: true });
  assert.deepEqual(record, { record: long, accountRevision });
  assert.deepEqual(page, { page: { records: [long], cursor: undefined }, accountRevision });
  assert.deepEqual([absent?.error?.code, invalid?.error?.code], ["not_found", "invalid_argument"]);
  const tooLong = "é".repeat(257);
  for (const [code, bad] of [
    ...["", ".", "..", "a\n", "\u0085"].map((key) => ["invalid_argument", { key }] as const),
    ["invalid_argument", { collection: "" }],
    ["invalid_argument", { cursor: "\n" }],
    ...["key", "collection", "cursor", "start", "end", "prefix"].map(
      (field) => ["too_large", { [field]: tooLong }] as const,
    ),
  ] as const) {
    const pair = [{ key: "long" }, bad].map((read) => ({ account, collection, ...read }));
    for (const atomic of [false, true]) {
      const codes = (await client.readMany(pair, { atomic })).map(({ error }) => error?.code);
      assert.deepEqual(codes, [undefined, code], JSON.stringify({ atomic, bad }));
    }
  }
  await assert.rejects(client.list("\u0001qshard.group.search", "state"), { code: "invalid_argument" });
  for (const expiry of [{ expiresInMs: 0 }, { expiresInMs: 1.5 }, { expiresAt: new Date(Number.NaN) }]) {
    await assert.rejects(client.put(account, collection, "k", "v", expiry), { code: "invalid_argument" });
  }
});

test("records, conditions and request IDs", async () => {
  const [account, value, requestId] = ["did:web:é", Buffer.alloc(1 << 20, 0xfe), generateRequestId()];
  const revision = await client.put(account, "c", "😀", value, { ifAbsent: true, requestId });
  assert.equal(await client.put(account, "c", "😀", value, { ifAbsent: true, requestId }), revision);
  assert.deepEqual(await client.get(account, "c", "😀"), { collection: "c", key: "😀", revision, value });
  assert.equal(await client.getIfChanged(account, "c", "😀", revision), undefined);
  assert.equal(await client.getAccountRevision(account), revision);
  const operations: Operation[] = [
    { collection: "c", key: "other", value: "" },
    { collection: "c", key: "😀", delete: true, ifAbsent: true },
  ];
  await assert.rejects(client.write({ account, operations }), { code: "condition_failed", operationIndex: 1 });
  assert((await client.delete(account, "c", "😀", { ifRevision: revision })) > revision);
  await assert.rejects(client.get(account, "c", "😀"), { code: "not_found" });
  await assert.rejects(client.deleteAccount(account, { ifAccountRevision: revision }), {
    code: "condition_failed",
    operationIndex: undefined,
  });
});

test("a write takes its condition and request ID from either argument, and drops none", async () => {
  const [account, requestId] = ["options", generateRequestId()];
  const write = { account, operations: [{ collection: "c", key: "k", value: "old" }] };
  const first = await client.write(write, { requestId });
  const second = await client.put(account, "c", "k", "new");
  assert.equal(await client.write(write, { requestId }), first);
  await assert.rejects(client.write(write, { ifAccountRevision: first }), { code: "condition_failed" });
  for (const call of [
    () => client.write({ ...write, ifAccountRevision: second }, { ifAccountRevision: first }),
    () => client.write(write, { ifAbsent: true } as object),
    () => client.write({ ...write, ...{ ifRevision: first } }),
    () => client.deleteAccount(account, { ifRevision: first } as object),
  ]) {
    await assert.rejects(call(), { code: "invalid_argument" }, String(call));
  }
  assert.equal(await client.getAccountRevision(account), second);
});

test("an export is whole although the application modifies its records", async () => {
  await putAll("modified", listIndexes(1500).map(String), "v");
  let recordCount = 0;
  for await (const record of client.exportAccount("modified")) {
    record.key = `renamed/${record.key}`;
    recordCount++;
  }
  assert.equal(recordCount, 1500);
});

test("a node's certificate need not name its advertised address", async (context) => {
  // This reaches the same port, but is none of the certificate's addresses.
  const other = new Client({ ...options, endpoints: [firstNode.address.replace("127.0.0.1", "127.1")] });
  context.after(() => other.close());
  await other.put("certificate", "c", "k", "v");
});

test("bad input is refused, and nothing is written", async () => {
  for (const call of [
    () => client.put("bad", "c", "", "v"),
    () => client.put("bad", "c", "\ud800", "v"),
    () => client.put("bad", "c", "k", {} as string),
    () => client.put("bad", "c", "k", "v", { ifRevision: "" }),
    () => client.put("bad", "c", "k", "v", { requestId: "" }),
    () => client.put("bad", "c", "k", "v", { timeoutMs: Number.NaN }),
    () => client.write({ account: "bad" }),
    () => client.list("bad", "c", { limit: 1.5 }),
    () => client.listAccounts({ cursor: "?" }),
    () => client.readChanges({ cursor: "" }),
    () => client.readChanges({ since: new Date("yesterday") }),
    () => client.readChanges({ since: new Date(Date.now() + 3_600_000) }),
  ]) {
    await assert.rejects(call(), { code: "invalid_argument" }, String(call));
  }
  for (const sizeBytes of [(1 << 20) + 1, 9 << 20]) {
    await assert.rejects(client.put("bad", "c", "k", Buffer.alloc(sizeBytes)), { code: "too_large" });
  }
  await assert.rejects(client.getAccountRevision("bad"), { code: "not_found" });
});

test("wrong credentials fail with their cause", async () => {
  for (const endpoint of [firstNode.http_url, firstNode.address]) {
    for (const [override, code] of [
      [{ token: "wrong" }, "unauthenticated"],
      [{ tls: {} }, "unauthenticated"],
      [{ token: readToken("read") }, "permission_denied"],
    ] as const) {
      const other = new Client({ ...options, ...override, endpoints: [endpoint] });
      await assert.rejects(other.put("bad", "c", "k", "v"), { code });
      other.close();
    }
  }
});

test("lists and multiple reads", async () => {
  await putAll("lists", ["a", "b/1", "b/2", "b/3", "c"], "v");
  const newest = client.iterateRecords("lists", "c", { prefix: "b/", reverse: true, limit: 2 });
  assert.deepEqual(describeRecords(await collectElements(newest)), ["b/3=v", "b/2=v", "b/1=v"]);
  assert.deepEqual(await collectElements(client.iterateCollections("lists")), ["c"]);
  const target = { account: "lists", collection: "c" };
  const [found, absent, range] = await client.readMany([
    { ...target, key: "a" },
    { ...target, key: "z" },
    { ...target, start: "b/2", end: "c", keysOnly: true },
  ]);
  assert.deepEqual([String(found?.record?.value), absent?.error?.code], ["v", "not_found"]);
  assert.deepEqual(describeRecords(range?.page?.records ?? []), ["b/2=", "b/3="]);

  const names = listIndexes(150).map((index) => `listed${index}`);
  await Promise.all(names.map((name) => client.put(name, "c", "k", "v")));
  for (const limit of [1, 7, 1000]) {
    const listed = (await collectElements(client.iterateAccounts({ limit }))).map(({ name }) => name);
    assert.deepEqual(listed.filter((name) => name.startsWith("listed")).sort(), names.sort());
  }
});

test("snapshots and rollbacks span several pages", async () => {
  const keys = listIndexes(2500).map((index) => String(index).padStart(4, "0"));
  const expected = keys.map((key) => `${key}=good`);
  const { cursor } = await client.readChanges();
  await putAll("large", keys, "good");
  const at = (await takeChanges(cursor, 3)).at(-1)?.timeUs ?? assert.fail();
  const snapshot = await client.openSnapshot("large");
  await putAll("large", [...keys, "added"], "bad");
  await client.delete("large", "c", "0007");
  assert.deepEqual(describeRecords(await collectElements(snapshot)), expected);
  assert.deepEqual(describeRecords(await collectElements(client.exportAccount("large", { at }))), expected);
  await assert.rejects(client.rollBackAccount("large", { at: new Date(0) }), { code: "cursor_expired" });
  for (const dryRun of [true, false]) {
    const { restored, deleted, conflicts } = await client.rollBackAccount("large", { at, dryRun });
    assert.deepEqual([restored.count, restored.records.length, deleted.count, conflicts.count], [2500, 1000, 1, 0]);
  }
  assert.deepEqual(describeRecords(await collectElements(client.exportAccount("large"))), expected);
});

test("a resumed rollback leaves the writes since its first start", async () => {
  const { cursor } = await client.readChanges();
  await putAll("resumed", ["1", "2", "3"], "good");
  const at = (await takeChanges(cursor, 1)).at(-1)?.timeUs ?? assert.fail();
  await putAll("resumed", ["1", "2", "3"], "bad");
  let start = "";
  const saveStart = async (text: string): Promise<void> => {
    start = text;
    await client.put("resumed", "c", "1", "during");
    throw new Error("crash");
  };
  await assert.rejects(client.rollBackAccount("resumed", { at, saveStart }), /crash/);
  await client.delete("resumed", "c", "2");
  for (const restoredCount of [1, 0]) {
    const { restored, conflicts } = await client.rollBackAccount("resumed", { at, start });
    assert.deepEqual([restored.count, conflicts.records.map(({ key }) => key)], [restoredCount, ["1", "2"]]);
  }
  for (const damaged of ["", start.slice(0, -2), `x${start}`, `1-1.${start}`]) {
    await assert.rejects(client.rollBackAccount("resumed", { at, start: damaged }), { code: "invalid_argument" });
  }
  assert.deepEqual(describeRecords(await collectElements(client.exportAccount("resumed"))), ["1=during", "3=good"]);
});

test("a deletion appears in the stream, and is erased", async () => {
  await client.put("deleted", "c", "k", "v");
  const { cursor } = await client.readChanges();
  const revision = await client.deleteAccount("deleted");
  const [change] = await takeChanges(cursor, 1);
  assert.deepEqual(change, { ...change, kind: "account_deleted", account: "deleted", revision });
  assert.deepEqual((await client.readChanges({ since: change?.timeUs, waitMs: TIMEOUT_MS })).changes, [change]);
  await waitUntil(() => client.isErased("deleted", revision));
});

test("a cursor keeps its filters, and a page may exceed a frame", async () => {
  const { cursor } = await client.readChanges({ accountPrefix: "filter/", collections: ["posts"] });
  await client.put("other", "posts", "1", "v");
  await client.put("filter/a", "likes", "1", "v");
  // JSON has six bytes for each of these.
  const posts = ["1", "2"].map((key) => ({ collection: "posts", key, value: Buffer.alloc(1 << 20) }));
  await client.write({ account: "filter/a", operations: [{ collection: "likes", key: "2", value: "v" }, ...posts] });
  const [change, ...others] = await takeChanges(cursor, 1);
  assert.deepEqual([change, others], [{ ...change, account: "filter/a", operations: posts }, []]);
  await assert.rejects(client.readChanges({ cursor, collections: ["likes"] }), { code: "invalid_argument" });
  await assert.rejects(client.readChanges({ limit: Number.NaN }), { code: "invalid_argument" });
});

test("a group gives an uncommitted page to another consumer, and refuses the stale one", async () => {
  const group = "search/1";
  assert.equal((await client.pollGroup(group, { accountPrefix: "group", partitionCount: 2 })).lease, undefined);
  const revision = await client.put("grouped", "c", "k", "v");
  const stale = await client.pollGroup(group, { waitMs: TIMEOUT_MS, leaseMs: 1000 });
  const current = await client.pollGroup(group, { waitMs: TIMEOUT_MS });
  assert.deepEqual([current.changes.map((change) => change.revision), stale.changes], [[revision], current.changes]);
  await assert.rejects(client.commitGroup(group, stale.lease), { code: "condition_failed" });
  await client.commitGroup(group, current.lease);
  assert.deepEqual((await client.pollGroup(group)).changes, []);
  const { accountPrefix, partitions } = await client.getGroup(group);
  assert.deepEqual([accountPrefix, partitions.map(({ leased }) => leased)], ["group", [false, false]]);
  await assert.rejects(client.deleteAccount(`\x01qshard.group.${group}`), { code: "invalid_argument" });
  await client.deleteGroup(group);
  await assert.rejects(client.getGroup(group), { code: "not_found" });
});

test("a backfill keeps live changes", async () => {
  const [account, since] = ["backfilled", new Date(Date.now() - 1)];
  await client.put(account, "c", "1", "live");
  const operations = ["1", "2"].map((key) => ({ collection: "c", key, value: "old" }));
  assert.deepEqual(await client.backfill({ account, operations }, { since }), {
    keptIndexes: [0],
    isAccountKept: false,
  });
  assert.deepEqual(describeRecords((await client.list(account, "c")).records), ["1=live", "2=old"]);
  const conditional = { account, operations: [{ collection: "c", key: "3", value: "", ifAbsent: true }] };
  await assert.rejects(client.backfill(conditional, { since }), { code: "invalid_argument" });
  assert.equal((await client.backfill({ account, deleteAccount: true }, { since })).isAccountKept, true);
  assert.deepEqual(describeRecords((await client.list(account, "c")).records), ["1=live"]);
});

test("each write applies and appears once across the death of the only endpoint", async () => {
  const [accountCount, roundCount] = [50, 20];
  const streamed = takeChanges((await client.readChanges()).cursor, accountCount * roundCount, 37);
  const writeAll = async (index: number): Promise<string[]> => {
    const revisions: string[] = [];
    for (const round of listIndexes(roundCount)) {
      if (index === 0 && round === roundCount / 2) {
        process.kill(firstNode.pid, "SIGKILL");
      }
      revisions.push(await client.put(`user${index}`, "c", "k", "v", { ifRevision: revisions.at(-1) }));
    }
    return revisions;
  };
  const written = await Promise.all(listIndexes(accountCount).map(writeAll));
  const changes = await streamed;
  for (const [index, revisions] of written.entries()) {
    const own = changes.filter((change) => change.kind === "write" && change.account === `user${index}`);
    assert.deepEqual(
      own.map(({ revision }) => revision),
      revisions,
    );
  }
});

test("adds, appends and checks see earlier operations, and a repeat returns the first results", async () => {
  const account = "operations";
  const counter = { collection: "c", key: "n" };
  const failed = { code: "condition_failed" };
  await assert.rejects(client.add(account, "c", "n", 1, { ifAccountExists: true }), failed);
  await assert.rejects(client.put(account, "c", "n", "1", { ifExists: true }), failed);
  const operations = [
    { ...counter, add: -(2n ** 63n) },
    { ...counter, add: 2n ** 63n - 1n, max: -1 },
    { ...counter, check: true, ifExists: true },
    { collection: "log", key: "m/", append: "first" },
  ] as const;
  const write = { account, operations, requestId: generateRequestId() };
  const result = await client.apply(write);
  const key = `m/${result.revision}0003`;
  assert.deepEqual(result.results, [{ sum: -(2n ** 63n) }, { sum: -1n }, {}, { key }]);
  const sums = await Promise.all(listIndexes(100).map(() => client.add(account, "c", "n", 1)));
  assert.equal(new Set(sums).size, 100);
  assert.deepEqual(await client.apply(write), result);
  await assert.rejects(client.add(account, "c", "n", -100, { min: 0 }), { ...failed, operationIndex: 0 });
  const nextKey = await client.append(account, "log", "second", { prefix: "m/" });
  assert.deepEqual(describeRecords((await client.list(account, "log")).records), [`${key}=first`, `${nextKey}=second`]);
  for (const invalid of [{ add: 1.5 }, { add: 2n ** 63n }, { add: 1, value: "1" }, { value: "1", min: 0 }]) {
    await assert.rejects(client.write({ account, operations: [{ ...counter, ...invalid }] }), {
      code: "invalid_argument",
    });
  }
  assert.equal(await client.add(account, "c", "n", 0), 99n);
});
