# A revoked token's open requests went on

Case `revoked-token-open-http-requests`, found by an independent model tester of the TypeScript client and security.

**Symptom.** 10 s after a reload had revoked a token, its long poll got a new record, its export continued, and its PUT sent a body that applied.

**Cause.** An HTTP request was authorized once, and the reload covered only the binary port.

**Fix.** The guard keeps the requests in progress. A reload authorizes each again, and resets the connections of those that fail, which also drops
unsent output. A request is registered before its first check, so no reload falls between the two. Idle connections stay, because a proxy shares them
among tokens. As on the binary port, a write that had arrived in full may still apply.

**Cost.** Two operations on a locked map for each request, not measured.

**Test.** `TestReloadEndsOnlyTheOpenRequestsOfRevokedToken`.
