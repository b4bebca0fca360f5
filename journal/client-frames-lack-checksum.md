# Without TLS, a write that is damaged in transit is stored

**Open.** Recorded by the project in its [review](review.md).

**Symptom.** Two 16-bit words of a value are swapped between the client and the node, which TCP's checksum does not detect. The write is acknowledged,
and reads return the damaged value.

**Cause.** Only frames between nodes have a checksum. Clients' requests and replies rely on TLS.

**Why it stays.** A fix needs a negotiated addition to the binary protocol in the node and both clients, and would leave plain HTTP as it is.
That was not attempted. A cluster with credentials uses TLS, and is not affected.

**Test.** `TestWriteThatIsDamagedInTransitIsNotStored` in `client`, on real nodes, expected to fail.
