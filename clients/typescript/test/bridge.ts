// Lets the black-box checker drive this client. Each line of standard input is a call, and gets a line of standard
// output with the same id. Calls run concurrently.
import { createInterface } from "node:readline";
import { type CallOptions, type Operation, QshardError, type StoredRecord } from "../src/index.js";
import { collectElements, createClientFromEnvironment } from "./support.js";

interface Request {
  id: number;
  timeout_ms?: number;
  call: "write" | "get" | "list" | "export" | "account_revision";
  account: string;
  collection?: string;
  key?: string;
  limit?: number;
  request_id?: string;
  delete_account?: boolean;
  if_account_revision?: string;
  operations?: RequestOperation[];
}

interface RequestOperation {
  collection: string;
  key: string;
  value?: string;
  delete?: boolean;
  if_absent?: boolean;
  if_revision?: string;
}

const client = createClientFromEnvironment();

function convertOperation(operation: RequestOperation): Operation {
  const { collection, key, value = "" } = operation;
  const conditions = { ifAbsent: operation.if_absent, ifRevision: operation.if_revision || undefined };
  return { collection, key, ...conditions, ...(operation.delete ? { delete: true } : { value }) };
}

async function executeCall(request: Request): Promise<{ revision?: string; records?: StoredRecord[] }> {
  const { account, collection = "", key = "" } = request;
  const options: CallOptions = { timeoutMs: request.timeout_ms && Math.max(request.timeout_ms, Number.MIN_VALUE) };
  switch (request.call) {
    case "write": {
      const write = {
        account,
        operations: request.operations?.map(convertOperation),
        deleteAccount: request.delete_account,
        ifAccountRevision: request.if_account_revision || undefined,
        requestId: request.request_id || undefined,
      };
      return { revision: await client.write(write, options) };
    }
    case "get":
      return { records: [await client.get(account, collection, key, options)] };
    case "list":
      return await client.list(account, collection, { ...options, limit: request.limit || undefined });
    case "export":
      return { records: await collectElements(client.exportAccount(account, options)) };
    case "account_revision":
      return { revision: await client.getAccountRevision(account, options) };
  }
}

async function answerRequest(request: Request): Promise<object> {
  try {
    const { revision, records } = await executeCall(request);
    return { revision, records: records?.map((stored) => ({ ...stored, value: stored.value.toString() })) };
  } catch (error) {
    if (!(error instanceof QshardError)) {
      throw error;
    }
    return { error: { code: error.code, message: error.message, operation_index: error.operationIndex } };
  }
}

createInterface({ input: process.stdin })
  .on("line", async (line: string) => {
    const request: Request = JSON.parse(line);
    console.log(JSON.stringify({ id: request.id, ...(await answerRequest(request)) }));
  })
  .on("close", () => client.close());
