# A silent node delayed many pages of a TypeScript consumer

Case `ts-silent-node-delays-changes`, found by an independent model tester.

**Symptom.** While one node was silent, 6 of 133 calls of `readChanges` took 1 s. Only the first should.

**Cause.** A page asked `Link.isSuspect`, which forgets a failure after 1 s, so the silence had to be detected again after each failed dial.

**Fix.** It asks `Link.isSilent`, which like the Go client's remembers a failure until the next connection. Then 1 of 181 calls took 1 s.

**Cost.** The first page after a node's return may not wait for that node. It has `hasMore`.

**Test.** "a page with changes does not wait for a node that has not answered since a failure".
