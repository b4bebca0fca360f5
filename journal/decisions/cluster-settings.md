# The cluster's settings are in the map

**Problem.** Each node followed its own flags. One that started without `--history-retention` deleted, for good, the older history of every shard that it owned.
In the simulator, one node that ran with 1 minute for 3 minutes expired a cursor on a cluster of 24 hours. The erasure delay depended on the owner, and the
commit policy and `--declare-dead-after` on which node was the controller.

**Decision.** From cluster version 5 on the map has those four settings, and every node applies them when it adopts a map. The first update at that version
records them, so creation, finalization and the restore of an older backup share one path. It takes the safest of the members' values: the longest retention,
the shortest erasure delay, in-sync, and the latest declaration. At a finalization an omitted flag counts as its default, since the node has served with that. Otherwise it counts for nothing.

An independent model review found two paths on which the default of 72 hours replaced a retention of 1,000: a finalization while the only node with the flag was stopped, and the restore of a backup of
version 4 without flags. If no running node has the flag, both now record 100 years, and status warns until a command sets the retention. Refusing instead would let one broken machine block an upgrade, and
would stop a restore that the released docs describe.

A random seed then found a finalization without any member's flags. The controller was a process that stopped before it had joined, and all members were down. It recorded the default erasure delay
of 30 minutes in a cluster of 10 s, so an erasure was late, and a real node would have refused to start with its flag. The finalization and the first record now wait for the report of a member.

## Flags after creation

| Option | Result |
|---|---|
| Ignore them | The documented way to raise a retention, a rolling restart, would do nothing, and history that the operator relies on would expire |
| The newest process wins | That is the bug |
| Refuse any that differs | After a change by command, every unit file is outdated, and no node starts after a power cut. The command that could help needs a running cluster |
| Ignore a flag once a command has changed its setting | It restarts, but from then on it is the first option |
| **Refuse a value that the cluster has never had, and warn of any other that differs** | Chosen |

The map keeps up to 32 values of each setting, the oldest and the newest. It also takes in the flags of a member that was down at the finalization, or had started just before
the first record. So a command line with which a node has once been a member starts it again. The first design ended such a member instead, which was a second
refusal with a race against its admission.

A flag that was edited but never started with is still refused after a power cut. The error says to remove it.

## Changes

A change names the revision that its sender has read, so a delayed repetition cannot undo a later change. It succeeds only through a later map, even if it alters
nothing: a node that is cut off would otherwise confirm an outdated value.

Settings used to be constant in a process, and two things relied on that:

- A checkpoint that is planned without a retention drops replaced versions, and its commit expired it. If the retention rose in between, it became history with writes missing. It now expires in its own edit.
- Pending checkpoints kept deadlines from the earlier erasure delay, so a lower one took up to 10 minutes to hold for the log. Lowering it now advances them.

A node that is cut off applies a change only once it reads the map, and until then expires history by the earlier retention.

Each generation of a backup has its own settings. With only the newest, a mistaken `history-retention=0` would delete the history of an earlier generation as soon as that was restored.

**Not moved.** `--checkpoint-age` and `--silence-timeout` affect only cost and time.

**At cluster version 4** the map has no room, so the flags apply as before, except that a node without `--history-retention` deletes no history. That keeps history too long until the finalization, which can be corrected.

**Tests.** `TestRetentionFlagOfOneNodeDeletesNoHistory`, `TestFinalizationTakesTheSafestFlags`, `TestChangedSettingsOutlastPowerCutWithOutdatedFlags`,
`TestRetentionRaisedDuringCheckpointLeavesNoGapInHistory`. Random seeds change the commit policy and short retentions during faults.
