# A backup trusted other content under one key

An independent model tester suspected `backup-reused-keys` from reading, and a unit test confirmed it. It was not reproduced with real nodes. A cluster that starts on an earlier
plain copy with wrong clocks can reuse epochs, and so the keys of tables and the positions of entries. The next backup then kept the discarded history's objects and exited with 0.

**Fix.** A run compares the source with the previous snapshot: the checksums of tables with the same key, the entries of the last log object that it would reuse, and the last
commit time in a checkpoint. If one key would need two contents, it fails and asks for another prefix. Overwriting would destroy what may be the only copy of the other history.

Objects that only an interrupted run has stored are not compared with the source.

**Cost.** One GET of up to about 4 MiB from the destination for each shard with a log.

**Test.** `TestBackupRefusesOtherContentUnderItsKeys`.
