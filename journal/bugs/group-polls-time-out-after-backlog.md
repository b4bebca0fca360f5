# A group's polls timed out after a backlog

An independent model tester found it at `0c9e5fb1`, which had [introduced it](lagging-group-reloads-history.md).

**Symptom.** A group read one page with `has_more`, and PUTs later took 3 s. Its polls then gave 503 after 11 s. With 256 partitions no change was delivered in 40 s.

**Cause.** A poll of a group that is behind reads its partitions in sequence. Each empty one with an old cursor waited 1 s for that cursor's refresh. The poll timed out before the pass had ended,
and only that end cleared the group's backlog.

**Fix.** The pass ends after 1 s without a change, and the poll then probes all partitions at once. Skipping only the refreshes would not have bounded slow reads.

**Cost.** A group that is still behind, and whose empty partitions take over 1 s together, probes as it did before `0c9e5fb1`.

**Test.** `TestPollAfterBacklogDoesNotRefreshCursorsInSequence`.
