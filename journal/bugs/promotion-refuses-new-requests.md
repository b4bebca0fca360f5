# After a promotion, new writes can get `request_expired` (open)

Found in [drills of a standby](../measurements/standby-drills.md).

**Symptom.** A client's clock was ahead just before a shard's initial copy or catch-up from tables, and `promote` follows within a minute. The shard then refuses new writes until the time of that client's request ID.
Nothing is lost or applied twice. A switchover is refused instead.

**Cause.** Writes from tables have no request IDs, so the shard refuses every ID up to the newest of the source's checkpoint. A new ID below that looks like a retry of such a write.

| Option | Verdict |
|---|---|
| Accept the IDs after the promotion's time | A retry by the fast client would apply twice |
| Refuse the promotion meanwhile | The same outage, for all shards and for reads too |
| The source sends its tables' requests from the future, and a horizon of its own time | This would fix it. It needs a scan of request rows in the copy and the catch-up, and an entry that keeps a request's results without its write, so a new cluster version on both sides. Not built |

**Test.** `TestPromotedStandbyAcceptsWritesAfterAFastClock`, which expects the failure.
