# Resuming a rollback or a backfill

## Problem

A job that is resumed should end like one that was never interrupted. Two did not.

- **Rollback.** Each run took a new start. So a resumed run undid the writes that the first had reported as conflicts, and all those between the runs, and exited with 0.
- **Backfill.** Only the state file told its account deletions from a user's. With one [in flight at a kill](../bugs/resumed-import-skips-account.md) the resumed import failed. Without the file
  it skipped every later line of those accounts, and exited with 0.

On three nodes, with SIGKILL: a rollback of 20,000 accounts undid all 500 writes made since its first start, and an import without a state file left 179 of 5,000 accounts empty. Now the 500 are conflicts, and no account is missing.

## Rollback: the start is a value

The start has each shard's commit point: epoch, index and timeline. If the commit points [came late](../bugs/rollback-undoes-later-write.md) it also has a commit time for each shard, whose log index never changes once it
is read. A caller gets it before the first write, and passes it to a later run. The clocks are now read at the start, and no longer with a shard's first account, so that no two runs estimate them differently.

| Option | Verdict |
|---|---|
| One time, as `--until` | Short enough to type. But owners' clocks may differ by 2 s, so either bad writes before the start become conflicts, or good ones after it are undone |
| The start in the cluster, under the rollback's time | Any repeat would then resume, from any machine. But it needs a reserved account or a map update for each HTTP rollback, and nothing says when a job of many requests has ended |
| A field of the result | An error or a crash has no result. A callback, and a header in HTTP, cover both |
| An optional `--state-file` | The documented "same command" would stay wrong |
| A default state directory | Chosen for the command |

The directory is named by the cluster and the time, and has a file for each list of accounts. One file for the time would let a finished list end another's rollback. One for each list alone would give a new start
to an operator who retries only the failed accounts. A file stays after conflicts too: an incomplete run has the same exit code, so a script that repeats the command until it succeeds would otherwise undo them.

The losses that a run checks for are those since its own beginning. It compares everything again, so an earlier one is repaired, and would otherwise fail every resumption.

**Cost.** One `fsync`ed file for each command, of up to 84 KB for 4,096 shards. After a late start, one query of every shard's clock, where only the shards with accounts had one.

## Backfill: a deletion has a marker

From cluster version 5 on, an account deletion may have one operation: the delete of the key `TIME-0000000000000000` in `$qshard.import`. Storage already hid only the rows *below* a deletion's index, so the marker is an
ordinary tombstone, and no format changes. The history keeps it for as long as the deletion, and merges and erasures drop it from the runs with the deletion. An owner leaves a deletion out of the keys changed since a
time if it has that time's marker. That hides nothing, because the backfill sends it only on the condition that no one else has changed the account.

The earlier entry called this impossible without changing what is stored, and was right; the wrong guess was that the change had to be a new field. Also rejected:

| Option | Objection |
|---|---|
| Delete the records one by one, or defer the deletion to the end of the input | No erasure of an account that is written again, and a further file has the same doubt |
| A marker in the write before the deletion | The deletion erases it, and a user's deletion can take the next index |

At cluster version 4 nodes refuse the marker, and the client falls back on the state file, as before. No deletion needs an `fsync` at version 5.

## Found by the search for more

| Wrong answer | Fix |
|---|---|
| A resumed rollback that found the first run's unflushed writes in place checked their shard for no loss | It checks every shard that it has read |
| A backfill left out a line for a user's unflushed write, a power cut took that write, and the backfill succeeded without either value | Its check for losses covers the shards whose changes it has read |
| On an earlier copy of the bucket, a user's write can have a position from the backfill's state, and would be overwritten | Positions in a timeline are not stored. The markers identify those writes |
| On such a copy, a saved start says nothing about which writes came later | `cursor_expired` |

All four were found by reading. The cursor file of `qshard changes` and the exports were read too, with no finding; an export keeps no state between runs.

An independent model review found a fifth: a state file that was empty, or a directory that could not be read, counted as no unfinished rollback. Both are now errors.

**Tests.** `TestRollbackResumesAfterCrashAtAnyStep`, `TestBackfillResumesAfterCrashAtAnyStep` and `TestConsumerResumesAfterCrashAtAnyStep` end a client before and after each of its sends, on real nodes, and compare the resumed job with a model.
`TestMatchesModel` has marked deletions among its merges, erasures and takeovers. The mutations in `mutations_jobs.go` name the other tests.

The backfill's test at first passed with the marker ignored: in none of its four seeds did a line survive behind a deletion. Its input now always ends with such lines.
