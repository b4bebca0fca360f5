// Writes and reads records through a client whose types are generated from api/openapi.yaml.
import assert from "node:assert/strict";
import createClient from "openapi-fetch";
import { v7 as generateRequestID } from "uuid";
import type { components, paths } from "./generated/schema.js";
import { createOwnerRouting } from "./routing.js";

const MAX_ATTEMPT_COUNT = 10;
const RETRY_DELAY_MS = 1000;
const TRANSIENT_CODES: components["schemas"]["Error"]["code"][] = ["outcome_unknown", "unavailable", "buffer_full"];

const token: string | undefined = process.env.QSHARD_TOKEN;
const client = createClient<paths>({
  baseUrl: process.argv[2] ?? "http://127.0.0.1:7401",
  headers: token ? { Authorization: `Bearer ${token}` } : {},
});

const routes = await client.GET("/v1/routes");
assert(routes.data, routes.error?.message);
client.use(await createOwnerRouting(routes.data));

/** Applies a batch at most once: all attempts carry the same Idempotency-Key. */
async function applyBatch(account: string, body: components["schemas"]["Batch"]): Promise<string> {
  const params = { path: { account }, header: { "Idempotency-Key": generateRequestID() } };
  for (let attempt = 1; ; attempt++) {
    const { data, error } = await client.POST("/v1/accounts/{account}/writes", { params, body });
    if (data) {
      return data.revision;
    }
    if (attempt === MAX_ATTEMPT_COUNT || !TRANSIENT_CODES.includes(error.code)) {
      throw new Error(`attempt ${attempt} failed with ${error.code}: ${error.message}`);
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
  }
}

const account = "did:web:localhost%3A1234";
const collection = "app.bsky.feed.post";
const key: string = generateRequestID();
const value: string = JSON.stringify({ text: "Hello from TypeScript" });

const revision: string = await applyBatch(account, { operations: [{ op: "put", collection, key, value, if_absent: true }] });

const stored = await client.GET("/v1/accounts/{account}/records/{collection}/{key}", {
  params: { path: { account, collection, key } },
  parseAs: "text",
});
assert.equal(stored.data, value);
assert.equal(stored.response.headers.get("ETag"), `"${revision}"`);
assert.equal(stored.response.headers.get("Qshard-Owner"), null, "the request went to the owner");

const newest = await client.GET("/v1/accounts/{account}/records/{collection}", {
  params: { path: { account, collection }, query: { limit: 1, reverse: true } },
});
assert.deepEqual(newest.data?.records, [{ key, revision, value }]);

console.log(`wrote and read back ${value} at revision ${revision}`);
