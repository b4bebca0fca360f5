# A clean stop cut off slow requests

Case `clean-stop-cuts-requests`, found by an independent model tester of operations.

**Symptom.** SIGTERM during an HTTP upload of 12 s closed its connection without a reply.

**Cause.** Requests had 5 s after the node had handed its shards over, although a stop may take 30 s.

**Fix.** They have until 25 s after the signal, and at least those 5 s. A long poll still ends at once with 503, and its consumer repeats it elsewhere.

**Cost.** A slow or stalled HTTP client can delay the exit until then. The shards have moved already.

**Test.** `TestCleanStopFinishesSlowUpload`.
