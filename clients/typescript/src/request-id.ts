import { randomUUID } from "node:crypto";
import { QshardError } from "./errors.js";

export const REQUEST_ID_BYTES = 16;
const UUID_V7 = /^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/i;

/** Returns a UUIDv7 with the current time. These sort by their millisecond. */
export function generateRequestId(): string {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

export function encodeRequestId(requestId: string = generateRequestId()): Buffer {
  if (!UUID_V7.test(requestId)) {
    throw new QshardError("invalid_argument", `requestId is ${JSON.stringify(requestId)}, expected a UUIDv7`);
  }
  return Buffer.from(requestId.replaceAll("-", ""), "hex");
}
