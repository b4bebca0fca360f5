export { Client } from "./client.js";
export { type ErrorCode, hasCode, QshardError } from "./errors.js";
export { generateRequestId } from "./request-id.js";
export type * from "./types.js";
