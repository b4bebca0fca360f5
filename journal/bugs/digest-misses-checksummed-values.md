# A different write passes for a retry

Case `digest-misses-checksummed-values`, found by an independent model tester of the clients' calls. It needs an application that reuses a request ID, which no promise covers.

**Symptom.** A second value of the same length under one request ID got 200 in place of 400, and was not stored, if both values ended with their own CRC-32C.

**Cause.** The digest that tells a retry from another write was a CRC-32C. That is linear, so all such writes have one digest.

**Fix.** From cluster version 4 on, an applied write's digest is 32 bits of its XXH64. A retry may match either digest, so none is refused across finalization.

**Cost.** XXH64 in place of CRC-32C for each write. Two different writes match by chance with a probability of 2^-31, up from 2^-32.

**Limit.** Rejections keep the CRC-32C, where a match only repeats `condition_failed`. So do the requests in tables that are built without a node, for their 60 s.

**Tests.** `TestReusedRequestIDIsRefusedForChecksummedValues` and `TestRequestRowsKeepEarlierDigestUntilFinalization`.
