# A rollback that began during a failover deleted a later post

Case `rollback-undoes-later-write`, found by an independent model tester of the clients.

**Symptom.** An owner was killed, a rollback began, and a user posted a second later. The rollback deleted the post and reported no conflict.

**Cause.** A shard's start was its commit point at its first answer, and the writes that had waited for the recovery preceded that.

**Fix.** If the commit points took over 100 ms, both clients read the owner's clock, subtract the time since the start, and ask for the log
index at that time. Later writes are conflicts. The estimate errs late, by one round trip. A cursor's margin of 2 s was rejected, because it
would turn the last bad writes before the start into conflicts.

**Cost.** After a late start, two more queries for each shard, which may wait until a second after it. The start is still exact only to
100 ms. An owner of cluster version 2 does not tell its time, and keeps the old behaviour.

**Tests.** `TestRollbackKeepsWriteBeforeLateFirstAnswer`, and `changes.test.ts`.
