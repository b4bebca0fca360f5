import assert from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import http from "node:http";
import type net from "node:net";
import { type TestContext, test } from "node:test";
import { dial } from "../src/dial.js";
import { Client } from "../src/index.js";
import { REVISION, SUCCESS, startFixture } from "./fixture.js";

/** Returns a URL with a host name. Every name resolves to 127.0.0.1 after lookupMs. */
async function startDiscovery(context: TestContext, lookupMs: number, listener: http.RequestListener): Promise<string> {
  const lookup: net.LookupFunction = dns.lookup;
  context.mock.method(dns, "lookup", (...[host, options, callback]: Parameters<net.LookupFunction>) => {
    setTimeout(() => lookup("127.0.0.1", options, callback), host === "127.0.0.1" ? 0 : lookupMs);
  });
  const server = http.createServer(listener).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => server.close());
  return `http://node.test:${(server.address() as net.AddressInfo).port}`;
}

test("the dial timeout excludes name resolution", async (context) => {
  const { owner } = await startFixture(context);
  owner.onRequest = (request) => request.reply(SUCCESS);
  const address = owner.address.replace("127.0.0.1", "node.test");
  const url = await startDiscovery(context, 3200, (_, response) => response.end(JSON.stringify({ address })));
  const client = new Client({ endpoints: [url] });
  context.after(() => client.close());
  assert.equal(await client.put("alice", "c", "k", "v"), REVISION);
});

test("the dial timeout applies after name resolution", async (context) => {
  const url = await startDiscovery(context, 0, () => {});
  await assert.rejects(dial(url, { endpoints: [url] }, AbortSignal.timeout(60_000)), /no reply for 3000 ms/);
});
