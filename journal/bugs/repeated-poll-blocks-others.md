# A repeated request blocked other consumers without bound

Case `repeated-poll-blocks-others`, found by an independent model tester of a record of clients' requests.

**Symptom.** One consumer asked for the same old change every 2 s. Another got nothing from that node's checkpoints for as long as that went
on.

**Cause.** Each request renewed the loaded interval, and only finished ones were evicted.

**Fix.** That of [slow-consumer-blocks-others](slow-consumer-blocks-others.md): the time for which an interval is safe counts from its load,
not from its last use.

**Cost.** See there.

**Tests.** `TestConsumersThatStayWithinIntervalsBlockNoOther`.
