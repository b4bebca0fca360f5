import { readFileSync } from "node:fs";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "../src/index.js";

/** No test depends on a call being faster than this. */
export const TIMEOUT_MS = 120_000;

/** Takes the variables that the command line does. */
export function createClientFromEnvironment(): Client {
  const { QSHARD_ENDPOINT = "http://127.0.0.1:7401", QSHARD_CA_FILE, QSHARD_TOKEN_FILE } = process.env;
  return new Client({
    endpoints: QSHARD_ENDPOINT.split(","),
    tls: QSHARD_CA_FILE ? { ca: readFileSync(QSHARD_CA_FILE) } : undefined,
    token: QSHARD_TOKEN_FILE && readFileSync(QSHARD_TOKEN_FILE, "utf8"),
  });
}

export async function collectElements<Element>(elements: AsyncIterable<Element>): Promise<Element[]> {
  const collected: Element[] = [];
  for await (const element of elements) {
    collected.push(element);
  }
  return collected;
}

export async function waitUntil(isMet: () => boolean | Promise<boolean>): Promise<void> {
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  while (!(await isMet())) {
    await sleep(5, undefined, { signal });
  }
}

export function listIndexes(count: number): number[] {
  return [...Array(count).keys()];
}

/** Until the test ends, `performance.now` returns the result's `now`. */
export function freezeClock(context: TestContext): { now: number } {
  const clock = { now: Math.ceil(performance.now()) };
  context.mock.method(performance, "now", () => clock.now);
  return clock;
}
