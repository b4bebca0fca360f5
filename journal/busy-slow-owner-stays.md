# An owner with slow links stays while it acknowledges 1,000 writes a second

**Open.** Recorded by the project when it added the [eviction for slow links](slow-links.md).

**Symptom.** An owner's links to both followers of one shard carry a fifth of that shard's traffic. Another of its shards, with other followers,
takes 1,250 writes a second. After 15 s it still owns the slow shard, which refuses writes with `unavailable`. At 800 writes a second it is replaced.
Sixty nodes at 60,000 writes a second are at this threshold in normal use.

**Cause.** `saturatedWritesPerSecond` in `internal/control/membership` takes a member's write rate as the sign that load, and no defect, explains its slow links.

**Why it stays.** Without that exemption, the eviction of a busy owner began cascades on 60 machines, which left a shard unwritable for 49 s.
The bytes that the slow link itself carries would be a better sign, but its threshold needs separate machines. That was not attempted.

**Test.** `TestBusyOwnerWithSlowLinksIsReplaced` in the simulator, expected to fail.
