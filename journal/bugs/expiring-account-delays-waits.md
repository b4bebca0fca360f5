# Expiring records delayed a busy account's waiting reads

An independent model tester found it with a checker of 1,500 callers on four saturated nodes, with 60 accounts, pauses, partitions and kills.
It was a regression from [the fix that makes a revision follow an expiry](revision-precedes-expiry.md), before any release.

**Symptom.** Waiting reads answered 9 to 13 s after other reads had seen a later revision. The first error of the failed calls was "too many reads wait for the bucket". No answer was wrong.

**Cause.** An account's revision used to come from memory. With an expired record, each read searched for it in a task of its own:

- What the node remembered was valid through one log index. Each checkpoint and merge put later writes into the tables, and every read then scanned those again.
- The remembered keys could be outdated, so each was looked up in the tables, and again before its delete.
- Concurrent reads did all that side by side. With a small cache it took GETs, so they exceeded the account's share of cold reads. In a unit test 60 reads made 203 GETs, and one made 6.

The first guess also blamed the wait for sleeping while its task runs. That code is right, and has not changed.

**Fix.** An index of the account's expiring records (`reads/expiryindex.go`) replaces the remembered keys. Each write updates it, so it has exactly the present records, and their deletes need no lookup.
One search fills it, and all requests of the account wait for that. It runs in steps, and keeps its position when a request times out.

| Option | Why not |
|---|---|
| Skip the search if a client has written since the read arrived, or has woken the wait | The revision would then precede a due delete, which the simulator's checker rejects |
| Advance the remembered keys at each checkpoint | It removes the scans, but leaves a lookup in the tables for each expiry and each read |
| Only share the search | Every read of a busy account would still wait for the bucket |

| Build | Late waits | Failed atomic reads | Failed reads of a revision |
|---|---|---|---|
| `82685606`, two runs | 0 | | |
| `0c9e5fb1` | 19 | 16% | 11% |
| `5766b77d` | 16 | 16% | 11% |
| `a36d649d` | 9 | | |
| `0c9e5fb1`, without expiry | 0 | 2.7% | 1.4% |
| `a36d649d`, without expiry | 0 | | |

These ran on five processors, beside other work:

| Build | Late waits | Atomic reads that succeeded | Failed, as a share of those | The same for reads of a revision | The same for lists |
|---|---|---|---|---|---|
| `a36d649d` | 5 | 157,000 | 13.3% | 8.2% | 3.4% |
| The fix, three runs | 0 | 198,000 to 228,000 | 4.3 to 7.3% | 2.1 to 2.6% | 2.7 to 4.8% |
| The fix, without expiry | 0 | 224,000 | 5.4% | 1.6% | 3.6% |

**A regression**, found by an independent model tester of this fix. The node removed whole indexes when it was full, and two large ones filled it. With six accounts of 50,000 expiring records, each read searched again, and took 21 ms instead of 0.5.
A full node now shortens its largest indexes (`TestExpiryIndexesOfManyAccountsOutlastEachOther`).

**Cost.** A write to a shard with an index costs one lookup in a map, and an operation of an indexed account a further one and an update of a heap. The indexes have up to 6 MiB, and the remembered keys had 4.4.
The first read of a cold account with an expired record takes up to three tasks instead of two.

**Tests.** `TestRevisionOfExpiringAccountNeedsNoBucketAfterOneSearch`, `TestConcurrentRevisionReadsShareOneSearch`, `TestRepeatedConditionResumesSearchForExpiredRecords` and `TestRevisionFollowsExactlyTheDueDeletes`.
`TestAtomicListOutlastsMassExpiry` expects a page without a record. The first deletes now take less time, so its first live record has more expired ones before it.

**Still open.** Late waits have a second cause. A tester saw some of 6 to 11 s on accounts without expiry, before this fix, and three runs after it had none. A later run with kills, stops and a declaration had two of 9 to 11 s, which ended together. Neither was traced.
