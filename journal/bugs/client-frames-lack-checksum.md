# Without TLS, a write that is damaged in transit was stored

Recorded by the project in its [review](../decisions/review.md).

**Symptom.** Two 16-bit words of a value were swapped between the client and the node, which TCP's checksum does not detect. The write was acknowledged,
and reads returned the damaged value.

**Cause.** Only frames between nodes had a checksum. Clients' requests and replies relied on TLS.

**Fix.** A client without TLS asks in its hello for the peers' checksum on every frame, in both directions. A mismatch closes the connection, and the
client repeats its calls as after any lost connection. It is a field of the handshake and no minor version, so that connections with TLS do not pay twice.
The node adds it in `Connection.Commit`, because the transport sends progress notices of its own.

**Cost.** Without TLS, 4 bytes and two CRC-32C for each frame. TypeScript computes it with a table.

**Routes.** Verifying them broke the cases `large-reply-starves` and `change-consumer-slow-link`, whose proxy translates the nodes' addresses, as it could
with earlier releases. Not verifying them was [a bug too](damaged-routes-never-heal.md).

**Limit.** Plain HTTP and clients of earlier releases still have only TCP's checksum. An HTTP request has nothing else that the node could verify.

**Tests.** `TestFramesThatAreDamagedInTransitAreSentAgain` in `client`, on real nodes, and "after a damaged reply" in TypeScript.
