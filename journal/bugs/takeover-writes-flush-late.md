# A takeover's first writes can be flushed late in a brownout

**Found by** [the simulator](../measurements/soaks.md#faults-of-the-product), in two seeds. **It is open.**

**Cause.** With PUTs of 2.25 to 4 s, a new owner [does not hold](../decisions/brownouts.md) its acknowledgements until its takeover is flushed. If each replica then loses a PUT, no retry can meet the 5 s.
With PUTs of 3 s and a timeout of 8 s, a scripted write stayed unflushed for 11.1 s.

**Options, neither built.** Holding every such write adds a PUT to each failover. A restart of three replicas has no time for that, since it [takes up to 14.7 s](slow-puts-three-restarts.md) with PUTs of 2.5 s.
A single kill takes only 3 s, so the owner could hold whenever the outage so far leaves time. But it knows only when its predecessor fell silent, which after successive failovers is not the start of the outage.

**Test.** `TestFirstWriteOfTakeoverIsFlushedInTimeWithLostPuts` is expected to fail.
