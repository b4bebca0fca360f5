# A second deletion after a switchover restarted a group at the present

An independent model tester found it. It is the rest of [consumers-skip-changes-after-switchover](consumers-skip-changes-after-switchover.md).

**Symptom.** Two consumers each obeyed the error's "delete it". The second deleted the group that the first had created again, and the next poll started at the present.
So did a deletion or a first poll through a node of `82685606`. Any such restart took the filters of whichever poll came first.

**Cause.** The restart was two requests, a deletion without a condition and a creation. Between them the group was absent, and any poll defined it.

**Fix.** `POST /v1/groups/{group}/restart`, with `qshard group --restart` and a method in each client. In one conditional write it replaces the cursors of a group from another cluster,
and it does nothing to any other group. An old node has no such route and refuses it, and the restarted group has only records that an old node reads.

| Rejected | Why |
|---|---|
| A deletion with the condition "only if inherited" | The group is still absent afterwards, and an old node's poll creates it at the present |
| A deletion keeps the filters for a poll that has none | Someone who deletes a group to remove its filter would silently get the old one, and miss changes |
| Every deletion keeps the position until the group has caught up | A group catches up within seconds, so the second deletion would often come later and still skip |
| Every deletion of a group that was ever inherited keeps the position | A deletion is the documented way to start anew |

**Programs that still delete.** The previous release's manual tells each consumer to delete an expired group, and the restart did not help those. A deletion does not say which error it answers,
so only time can tell it from a deliberate one. The deletion of an inherited group, and a restart, now store a record that expires after an hour. While it exists, every deletion leaves the group's position as the restart time.
Later deletions do not renew the record, so a job that deletes its group regularly starts anew after the hour.

**Cost.** One route, and one record that old nodes ignore. For that hour a deletion cannot skip a backlog. A deletion or a first poll that a node of `82685606` serves keeps that release's behaviour:
it neither writes nor reads the restart time, and nothing that a new node stores can make it.

**Tests.** `TestLateDeletionOfInheritedGroupSkipsNothing`, `TestRepeatedRestartKeepsPositionAndFilters`, `TestRestartNeverStartsLaterThanTheRestartTime`, and on real nodes `TestConsumersSkipNothingAcrossASwitchover`.
