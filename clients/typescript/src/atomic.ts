import type { Limits } from "./call.js";
import { createMalformedError, Encoder } from "./codec.js";
import type { Dispatcher } from "./dispatcher.js";
import { QshardError, requireText } from "./errors.js";
import { MAX_PAYLOAD_BYTES } from "./frames.js";
import { convertToPage, createListQuery, decodePage, encodeQuery, getLastRow, QueryKind } from "./query.js";
import { createQueryCall, explainUnknownQuery } from "./requests.js";
import { type Timelines, ZERO_REVISION } from "./revision.js";
import type { Read, ReadResult } from "./types.js";

/** Of a collection or a key. */
const MAX_NAME_BYTES = 512;

/** The reads of one account, with their indexes in the caller's list. */
interface Group {
  members: { index: number; read: Read }[];
  output: Encoder;
}

/** Sends one query for each account. Its valid reads fail together, unless with `not_found`. */
export async function readAtomic(
  dispatcher: Dispatcher,
  reads: readonly Read[],
  limits: Limits,
): Promise<ReadResult[]> {
  const results = new Array<ReadResult>(reads.length);
  const groups = new Map<string, Group>();
  for (const [index, read] of reads.entries()) {
    try {
      const encoded = encodeRead(read);
      const group = groups.get(read.account) ?? { members: [], output: new Encoder() };
      groups.set(read.account, group);
      group.members.push({ index, read: { ...read } });
      group.output.addBytes(encoded);
    } catch (error) {
      results[index] = { error: error as QshardError };
    }
  }
  const runGroup = async ([account, group]: [string, Group]): Promise<void> => {
    const found = await readGroup(dispatcher, account, group, limits).catch((error: QshardError) =>
      group.members.map(() => ({ error })),
    );
    for (const [offset, { index }] of group.members.entries()) {
      results[index] = found[offset] as ReadResult;
    }
  };
  await Promise.all([...groups].map(runGroup));
  return results;
}

/** It validates the read, because the owner would refuse all reads of the account for an invalid one. */
function encodeRead(read: Read): Buffer {
  const { collection } = read;
  validateName("collection", collection);
  if (read.key !== undefined) {
    validateName("key", read.key);
    return encodeQuery({ kind: QueryKind.record, collection, key: read.key });
  }
  const { cursor, start, end, prefix } = read;
  if (cursor) {
    validateName("cursor", cursor);
  }
  for (const [field, bound] of Object.entries({ start, end, prefix })) {
    validateLength(field, bound ?? "");
  }
  return encodeQuery({ ...createListQuery("", collection, read), acceptsCursorRow: true });
}

function validateLength(field: string, text: string): void {
  const sizeBytes = Buffer.byteLength(requireText(field, text));
  if (sizeBytes > MAX_NAME_BYTES) {
    throw new QshardError("too_large", `${field} has ${sizeBytes} bytes, the limit is ${MAX_NAME_BYTES}`);
  }
}

function validateName(field: string, name: string): void {
  validateLength(field, name);
  if (/^\.{0,2}$|\p{Cc}/u.test(name)) {
    throw new QshardError("invalid_argument", `${field} is empty, "." or "..", or has a control character`);
  }
}

async function readGroup(dispatcher: Dispatcher, account: string, group: Group, limits: Limits): Promise<ReadResult[]> {
  const reads = group.output.getBytes();
  if (reads.length > MAX_PAYLOAD_BYTES / 2) {
    throw new QshardError("too_large", `the names of an account's atomic reads have ${reads.length} bytes`);
  }
  const call = createQueryCall({ kind: QueryKind.atomic, account, reads }, limits);
  const { rows, revision } = decodePage(await dispatcher.submit(call).catch(explainUnknownQuery), call.timelines);
  const seen = revision === ZERO_REVISION ? {} : { accountRevision: revision };
  return group.members.map(({ read }, offset) => {
    const row = rows[offset];
    if (!row) {
      throw createMalformedError();
    }
    return { ...decodeResult(read, row.value, call.timelines), ...seen };
  });
}

function decodeResult({ collection, key }: Read, body: Buffer, timelines: Timelines): ReadResult {
  if (body.length === 0) {
    return { error: new QshardError("not_found", "the record does not exist") };
  }
  const page = decodePage(body, timelines);
  return key === undefined
    ? { page: convertToPage(page, collection) }
    : { record: Object.assign(getLastRow(page.rows), { collection, key }) };
}
