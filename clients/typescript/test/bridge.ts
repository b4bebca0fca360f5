// Lets the black-box checker drive this client. Each line of standard input is a call, and gets a line of standard
// output with the same id. Calls run concurrently.
import { createInterface } from "node:readline";
import {
  type BatchOperation,
  type CallOptions,
  QshardError,
  type Read,
  type StoredRecord,
  type WriteResult,
} from "../src/index.js";
import { collectElements, createClientFromEnvironment } from "./support.js";

interface Request {
  id: number;
  timeout_ms?: number;
  call: "write" | "get" | "list" | "export" | "account_revision" | "read_atomic" | "wait";
  account: string;
  collection?: string;
  key?: string;
  limit?: number;
  request_id?: string;
  delete_account?: boolean;
  if_account_revision?: string;
  if_account_exists?: boolean;
  operations?: RequestOperation[];
  reads?: Read[];
  after?: string;
  wait_ms?: number;
}

interface RequestOperation {
  collection: string;
  key: string;
  value?: string;
  delete?: boolean;
  if_absent?: boolean;
  if_exists?: boolean;
  if_revision?: string;
  append?: boolean;
  check?: boolean;
  expires_in_ms?: number;
  add?: string;
  min?: string;
  max?: string;
}

interface Outcome extends Partial<WriteResult> {
  records?: StoredRecord[];
  reads?: Outcome[];
  error?: QshardError;
}

const client = createClientFromEnvironment();

function convertOperation(operation: RequestOperation): BatchOperation {
  const { collection, key, value = "", add, min, max, expires_in_ms: expiresInMs } = operation;
  const { if_absent: ifAbsent, if_exists: ifExists, if_revision: ifRevision } = operation;
  const common = { collection, key, ifAbsent, ifExists, ifRevision, expiresInMs };
  if (add !== undefined) {
    return { ...common, add: BigInt(add), min: min ? BigInt(min) : undefined, max: max ? BigInt(max) : undefined };
  }
  if (operation.append) {
    return { ...common, append: value };
  }
  return operation.check
    ? { ...common, check: true }
    : { ...common, ...(operation.delete ? { delete: true } : { value }) };
}

async function executeCall(request: Request): Promise<Outcome> {
  const { account, collection = "", key = "" } = request;
  const options: CallOptions = { timeoutMs: request.timeout_ms && Math.max(request.timeout_ms, Number.MIN_VALUE) };
  switch (request.call) {
    case "write": {
      const write = {
        account,
        operations: request.operations?.map(convertOperation),
        deleteAccount: request.delete_account,
        ifAccountRevision: request.if_account_revision || undefined,
        ifAccountExists: request.if_account_exists,
        requestId: request.request_id || undefined,
      };
      return await client.apply(write, options);
    }
    case "get":
      return { records: [await client.get(account, collection, key, options)] };
    case "list":
      return await client.list(account, collection, { ...options, limit: request.limit || undefined });
    case "export":
      return { records: await collectElements(client.exportAccount(account, options)) };
    case "account_revision":
      return { revision: await client.getAccountRevision(account, options) };
    case "read_atomic": {
      const results = await client.readMany(request.reads ?? [], { ...options, atomic: true });
      return {
        reads: results.map(({ record, page, error, accountRevision }) => ({
          records: record ? [record] : page?.records,
          error,
          revision: accountRevision,
        })),
      };
    }
    case "wait":
      return {
        revision: await client.waitForAccount(account, { ...options, after: request.after, waitMs: request.wait_ms }),
      };
  }
}

function encodeOutcome({ revision, records, results, reads, error }: Outcome): object {
  return {
    revision,
    records: records?.map((stored) => ({ ...stored, value: stored.value.toString() })),
    results: results?.map(({ sum, key }) => ({ sum: sum?.toString(), key })),
    reads: reads?.map(encodeOutcome),
    error: error && { code: error.code, message: error.message, operation_index: error.operationIndex },
  };
}

async function answerRequest(request: Request): Promise<object> {
  try {
    return encodeOutcome(await executeCall(request));
  } catch (error) {
    if (!(error instanceof QshardError)) {
      throw error;
    }
    return encodeOutcome({ error });
  }
}

createInterface({ input: process.stdin })
  .on("line", async (line: string) => {
    const request: Request = JSON.parse(line);
    console.log(JSON.stringify({ id: request.id, ...(await answerRequest(request)) }));
  })
  .on("close", () => client.close());
