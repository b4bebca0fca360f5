# A long cursor file was unreadable

Case `long-cursor-file-unreadable`, found by an independent model tester of the clients.

**Symptom.** With 65,536 shards, `qshard changes --cursor-file` saved a cursor of 97 KB, and the next run failed with "token too long".

**Cause.** Lines were read with the scanner's default limit of 64 KiB.

**Fix.** The limit is 4 MiB, or 64 bytes for each shard.

**Cost.** None.

**Test.** `TestCursorFileLoadsCursorOfMostShards`.
