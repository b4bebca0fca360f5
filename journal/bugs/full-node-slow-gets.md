# Full nodes with slow GETs miss 15 s after one death

**Open.** Found by a scenario that was written to judge [seed 1060059321](../measurements/soaks.md), whose limits no real node can have.

**Trigger.** Six simulated nodes have limits in the proportions of real ones, and get more writes than a bucket with requests of 1 to 2 s takes. One node is then killed.

| Slow requests | Runs | Outage: least, median, most | Over 15 s |
|---|---|---|---|
| All but GETs | 100 | 2.6, 5.1, 9.0 s | 0 |
| All | 60 | 8.3, 12.1, 19.7 s | 16 |

**Cause.** Memtables and unflushed entries take all memory, so both followers have evicted the log. The new owner reads the stream with a LIST and at least three rounds of GETs. If it
takes over two shards, the second can also wait for memory, which only the first one's checkpoint frees.

**Mitigation.** The LIST now [overlaps the update of the map](small-node-failover-in-flood.md). With all requests slow, 60 runs then took 6.9, 10.9 and 17.2 s, and 8 exceeded 15 s.

**Failed attempt.** Evicting a successor's logs last changed nothing, with 18 misses in 60: such a node has memory for no flushed entry at all.

**Tests.** `TestFullNodeTakesOverInTimeWithSlowGets` accepts the miss. `TestScenarioFullNodeTakesOverInTimeWithSlowPuts` does not.
