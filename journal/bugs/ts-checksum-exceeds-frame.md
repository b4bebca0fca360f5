# A checksum made a TypeScript write exceed its frame

Case `ts-checksum-exceeds-frame`, found by an independent model tester of the clients.

**Symptom.** Without TLS, an oversized write within 4 bytes of 8 MiB was retried until its timeout, and gave `outcome_unknown` instead of `too_large`.

**Cause.** The limit in `encodeWrite` omitted the checksum, so the node closed the connection. The Go client validates the whole write first.

**Fix.** The limit counts the checksum. There is no cost.

**Test.** "the largest write leaves room for a checksum".
