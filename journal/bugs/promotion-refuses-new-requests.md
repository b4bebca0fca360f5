# After a promotion, new writes can get `request_expired` (open for IDs that the caller chooses)

Found in [drills of a standby](../measurements/standby-drills.md).

**Symptom.** A client's clock was ahead just before a shard's initial copy or catch-up from tables, and `promote` follows within a minute. The shard then refuses new writes until the time of that client's request ID.
Nothing is lost or applied twice. A switchover is refused instead.

**Cause.** Writes from tables have no request IDs, so the shard refuses every ID up to the newest of the source's checkpoint. A new ID below that looks like a retry of such a write.

| Option | Verdict |
|---|---|
| Accept the IDs after the promotion's time | A retry by the fast client would apply twice |
| Refuse the promotion meanwhile | The same outage, for all shards and for reads too |
| The source sends its tables' requests from the future as checks, and a horizon of its own time | A check has no results, and the retry of an append would derive its key from the check's revision, which is a wrong answer |
| The same with a new kind of entry that only refuses its ID | This would fix the rest. It needs a paged scan of request rows in the copy, the catch-up and a restore, and a new cluster version on both sides. Not built |
| The source holds a page of its tables back until that time | The promotion would lose those writes, or be refused |
| **The refusal says how much later an ID must be** | Chosen |

**Fix.** The refusal has a cause of its own, and the distance to the horizon. If the client has generated the ID and no attempt can have used it, the client repeats the write with a new ID at the horizon.
Owners accept IDs up to a minute ahead, so that succeeds at once. It covers ordinary writes of Go, TypeScript and the commands, and HTTP requests without an `Idempotency-Key`.

**Still open.** An ID that the caller has chosen cannot be replaced, since only the caller knows whether it is new. Nor can a write chain's. The error now names the time from which IDs are accepted.

**Tests.** `TestUnusedRequestIDMovesToTheHorizonOfAPromotedStandby`, `dispatch.test.ts`, and `TestPromotedStandbyAcceptsWritesAfterAFastClock`, which expects the failure for a chosen ID.
