# Expiring records delay a busy account's waiting reads

**Open, and not traced.** An independent model tester found it with a checker of 1,500 callers on four saturated nodes, with 60 accounts, pauses, partitions and kills.

**Symptom.** Waiting reads answered 9 to 13 s after other reads had seen a later revision. The first error of the failed calls is "too many reads wait for the bucket". No answer was wrong.

| Build | Late waits | Failed atomic reads | Failed reads of a revision |
|---|---|---|---|
| `0c9e5fb1` | 19 | 16% | 11% |
| `5766b77d` | 16 | 16% | 11% |
| `0c9e5fb1`, without expiry | 0 | 2.7% | 1.4% |

**Guess.** Each read of the account's revision needs a task that searches for expired records, and those tasks exceed their limit. No test shows it yet.
