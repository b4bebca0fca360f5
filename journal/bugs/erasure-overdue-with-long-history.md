# An erasure takes longer with each retained checkpoint

Case `erasure-overdue-with-long-history`, found by an independent model tester of the storage engine.

**Symptom.** An account with one small write in each of 432 retained checkpoints outlived an `--erasure-delay` of 30 s.

**Cause.** The plan read metadata in rounds of 16 tables, and the rewrite ran 8 steps at a time, however small they were.

**Fix.** A plan takes up to 128 tables within 2 MiB of metadata, with 32 GETs in flight. An erasure runs up to 128 steps, within the same memory as before. The case now
takes 12 s.

**Cost.** Larger bursts of requests. The time is still linear: by calculation about 6 sequential requests for 128 checkpoints, instead of 40.

**Test.** `TestErasureOfLongHistoryKeepsItsDelay`.
