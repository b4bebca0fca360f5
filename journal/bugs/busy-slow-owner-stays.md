# An owner with slow links stayed while it acknowledged 1,000 writes a second

**Found by** the project, when it added the [eviction for slow links](../decisions/slow-links.md).

**Symptom.** An owner's links to both followers of one shard carry a fifth of that shard's traffic. Another of its shards, with other followers,
takes 1,250 writes a second. After 15 s it still owned the slow shard, which refused writes with `unavailable`. At 800 writes a second it was replaced.
Sixty nodes at 60,000 writes a second are at this threshold in normal use.

**Cause.** The controller took a member's whole write rate as the sign that load, and no defect, explains its slow links. That included the writes
which never use those links. The exemption itself is needed: without it, the eviction of a busy owner began cascades on 60 machines, which left a shard unwritable for 49 s.

**Fix.** A node reports the write rate of its shards whose links to both followers are slow. If that is under 1,000 a second, its other writes do not spare it.
It reports no rate while its event loop is saturated or it recovers shards, so it is spared as before. So is the owner of a hot shard with
slow links to that shard's followers, with which the cascades began. This needs cluster version 4.

**Cost.** More evictions of busy owners. The rule was tested in the simulator, not on separate machines.

**Tests.** `TestBusyOwnerWithSlowLinksIsReplaced` in the simulator, and `TestSaturatedMemberIsSparedOnlyForLoadOfItsSlowShards`.
