import assert from "node:assert/strict";
import { test } from "node:test";
import { formatTime } from "../src/query.js";

test("a time is sent exactly, or refused", () => {
  assert.equal(formatTime("expiresAt", new Date("9999-12-31T00:00:00.123Z")), "9999-12-31T00:00:00.123000Z");
  assert.equal(formatTime("at", 253_402_300_799_999_999n), "9999-12-31T23:59:59.999999Z");
  for (const time of [253_402_300_800_000_000n, new Date(8.64e15), new Date(Number.NaN)]) {
    assert.throws(() => formatTime("since", time), { code: "invalid_argument" });
  }
});
