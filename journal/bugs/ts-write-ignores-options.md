# The TypeScript `write` dropped conditions in its options

Case `ts-write-ignores-options`, found by an independent model tester of the TypeScript client and security.

**Symptom.** `write(write, { ifAccountRevision })` and `write(write, { requestId })` overwrote newer values. `put`, `delete` and
`deleteAccount` take both in that argument, and JavaScript has no type check to object.

**Cause.** `write` read only `signal` and `timeoutMs` from its options.

**Fix.** It takes both from either argument, and refuses two different values. The same mistake dropped `ifAbsent` and `ifRevision` on a
whole write or an account deletion, where they have no meaning. They now give `invalid_argument`, which is the only cost.

**Test.** "a write takes its condition and request ID from either argument, and drops none", in `cluster.test.ts`.
