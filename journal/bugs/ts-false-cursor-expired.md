# A TypeScript timeout was reported as `cursor_expired`

Case `ts-false-cursor-expired`, found by an independent model tester of the TypeScript client and security.

**Symptom.** A node of another cluster used a dead node's address for a while. Any later timeout of `readChanges` then said that the
cursor's cluster was replaced.

**Cause.** One handshake with another cluster set a flag that only a later handshake cleared, although other connections worked.

**Fix.** The rule is now the Go client's: an endpoint answers for another cluster while no node is connected, and a new dial of every
other node fails. Any other result of that endpoint, or any handshake with the right cluster, withdraws the verdict.

**Cost.** A real replacement is reported only after those dials, which take up to 3 s.

**Test.** "a timeout is no cursor_expired after another cluster has used one node's address", in `restart.test.ts`.
