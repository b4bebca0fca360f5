// Changes the objects of a test's own stand-in, which checks no signatures.

import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";

import { TIMEOUT_MS } from "./harness.js";

/** @typedef {Uint8Array<ArrayBuffer>} Bytes */

/**
 * Returns the object once it exists with an ETag other than previousETag.
 * @param {string} url
 * @param {string} previousETag
 * @returns {Promise<{data: Bytes, etag: string}>}
 */
export async function waitForNewVersion(url, previousETag) {
  for (const signal = AbortSignal.timeout(TIMEOUT_MS); ; await setTimeout(100)) {
    const reply = await fetch(url, { signal });
    const object = { data: new Uint8Array(await reply.arrayBuffer()), etag: reply.headers.get("ETag") ?? "" };
    if (reply.ok && object.etag !== previousETag) return object;
  }
}

/**
 * Replaces an object that a node may be replacing too.
 * @param {string} url
 * @param {Bytes} data
 * @returns {Promise<Bytes>} the replaced content.
 */
export async function replaceObject(url, data) {
  for (;;) {
    const current = await waitForNewVersion(url, "");
    const reply = await fetch(url, { method: "PUT", body: data, headers: { "If-Match": current.etag } });
    if (reply.ok) return current.data;
    assert.ok([409, 412].includes(reply.status), await reply.text());
  }
}

/**
 * Copies the objects that exist both when they are listed and when they are read.
 * @param {string} bucketURL
 * @param {string} sourcePrefix
 * @param {string} destinationPrefix
 */
export async function copyPrefix(bucketURL, sourcePrefix, destinationPrefix) {
  const listing = await (await fetch(`${bucketURL}?list-type=2&prefix=${sourcePrefix}`)).text();
  await Promise.all([...listing.matchAll(/<Key>(.*?)<\/Key>/g)].map(async ([, key]) => {
    const reply = await fetch(`${bucketURL}/${key}`);
    if (reply.ok) await fetch(`${bucketURL}/${key.replace(sourcePrefix, destinationPrefix)}`, { method: "PUT", body: await reply.arrayBuffer() });
  }));
}
