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
| Every deletion keeps the position until the group has caught up | A deletion is the documented way to start anew, and a later second one would still skip |

**Cost.** One route. No stored format changes. A plain deletion still does what it says, so a program that deletes twice can still skip.

**Tests.** `TestRepeatedRestartKeepsPositionAndFilters`, `TestRestartNeverStartsLaterThanTheRestartTime`, and on real nodes `TestConsumersSkipNothingAcrossASwitchover`.
