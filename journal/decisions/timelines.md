# Timelines

## Problem

An epoch was both the order and the identity of a history. A start on a copy of the bucket cannot know the history that was discarded, so it cannot always
exceed its epochs: [wrong clocks](../bugs/bucket-copy-with-wrong-clocks.md), [an old copy](../bugs/preupgrade-copy-reuses-revisions.md), [a chain of restores](../bugs/restores-reuse-revisions.md) and
[a fast clock before a restore](../bugs/fast-bucket-clock-outruns-restore.md) each argue that. A revision could then name two writes, so a stale condition held. With fast clocks in the discarded
start, its cursor also skipped the copy's writes without an error.

## Design

Each cold start and restore begins a **timeline**: a first epoch, and a random 64-bit ID. The map lists them in order, and a backup keeps the list. An epoch belongs to the last
timeline that begins at or before it. Epochs before the first timeline have none.

- A revision is the position's 24 digits, followed by the 16 of its epoch's timeline if it has one. Logs and tables still name a write by its position alone.
- A node sends the list once to a client of minor version 2, and again before any reply that follows a change. The client adds the ID to each position from that connection.
- A condition has the ID in the write. It holds if the position is equal and, unless the ID is absent, the owner's map gives that epoch the same ID.
- Each shard's position in a cursor has the ID of the timeline that its loss epoch lies in. The owner compares it in the same way, and confirms its epoch before it expires the cursor.

## Safety argument

1. **An epoch and an ID name one epoch of one history.** Two histories part at a copy. No process of one joins the other, so no participant of any shard of the copy runs there. Each shard's next epoch is
   then a cold start's, and every later epoch of any shard is at or above that timeline's first. So every epoch that the copy issues has an ID that was drawn after the copy.
2. **A position from after the copy in an epoch from before it** is never issued on the copy, whose shards write nothing more in those epochs.
3. **The ID of an epoch never changes,** because a timeline begins above every epoch in the map. So a stored revision still matches after a cold start or a restore.
4. **The owner knows the ID of each of its shard's epochs,** since the map that gave it the shard has them. A stale owner may not, but its failed condition and its `cursor_expired` wait for a confirmation.
   That is why a cursor has an ID for each shard. With one for the whole cursor, a current owner could not tell another branch from a timeline that it has yet to hear of.
5. **A revision without an ID matches by position,** since released clients drop the ID. So the history before the first timeline must share no epoch with a later timeline of another branch. The
   first timeline therefore begins at least 4,096 epochs above the map's highest. A collision needs that many further epochs of a shard in the discarded history, and slow clocks.
6. **A cursor that has left the shared history** has a foreign ID, or is in an ancestor's discarded continuation. There its loss epoch is a skipped one or belongs to another timeline here, or else
   a loss report follows it. Without one, the entry at its index is of a later cold start whose generation the cursor lacks, which the owner looks up in the log.

## What it does not cover

An independent model review attacked the argument, and found the last three.

| Case | Why it stays |
|---|---|
| Released clients | They drop the ID, and keep the protection of right clocks |
| A copy from before any node had joined | It equals an empty bucket, whose first history has no ID |
| A cold start with cluster version 4 | Its map cannot hold the list. It jumps by millions of epochs without an ID, so step 5 does not separate it from a later restore |
| Half of the participants or more are paused, the copy is taken, and they resume after the copy was put back | Step 1 fails: they see an unchanged map and failed peers, which is an ordinary failover. Only a timeline for each controller would tell them apart, and would lengthen every cluster's revisions. Peers that kept their disks refuse the older map. [Fixed later](../bugs/bucket-copy-begins-no-timeline.md) for pauses of 3 s or more |
| A copy of a running cluster has flushed, uncommitted entries that the original replaced, and a consumer has read the replacements | It gets the loss report, but with too late a revision. The cursor would need each shard's last epoch, which [triples it](cold-start-epochs.md), also where released clients must parse it |

A second independent model review ran real processes, and narrowed two cases:

- **A copy from before the first placement** repeated every revision. A stale condition held, and a cursor skipped three writes. A controller that finds none of such a map's members running now begins a timeline.
  The placement keeps an empty epoch 1 in front, since a shard's first configuration shows whether it has a manifest.
- **One paused process** made the start on the copy an ordinary failover. A start is now also cold if under half of the shards' participants run. Exactly half does not count, since the loss of
  one of two power feeds should not lengthen revisions. A resumed owner can still append in its old epoch, which a cursor takes for the discarded entries at those indexes, as in the table's last case.

It also mixed released clients with HTTP. They refuse long revisions and cursors with an error, and their short revision sorts below the long one of the same write. No encoding avoids that: a released client
formats and parses exactly the position, so a string that it shares can tell two histories apart only if their positions differ. The upgrade therefore begins with the clients.

## Reports from before a pause

A process counted as running while the controller had its report, for 2.5 s. But peers replace a silent controller after 1 s, so a whole discarded history fits in that time.
A process now counts only if it has answered a heartbeat or a handshake of the last second, since it cannot have timed out on the controller before that.

The first attempt took only heartbeats. A new connection has no echo for up to 0.4 s, so new clusters began timelines, which 3% of the forked runs noticed.
In 500 seeds the rule adds 119 timelines to 2,081. In 69 of them the controller heard a process without a recent round trip, as after its own pause. A needless timeline only lengthens revisions.
An update that was planned before the pause is still stored after it. No check can precede a PUT closely enough, so the guarantees require that all processes end first.

## What it replaced

Gone are the pacing of epochs, the wait of half a second in each start, the lead inferred for maps of version 2, the steps of the clock in the change feed, and the second check of generations.
One function estimates the clock's epoch for cold starts and backups. The generation and the lead stay, because they are all that protects a released client, and all that orders two histories.

The wrong guess was a minimum of 2^16 epochs for the first timeline. Two starts on the copy of a recently restored cluster then took the same epoch with right clocks, so released clients would have
seen repeats. The step is now added, and only where the clock gives less.

Without the pacing, a cold start's timing changed, and a test of memory failed. It also failed with 10 of 40 other seeds before the change: several replies to backfill in one iteration each took the same free memory.
Measuring the logs sooner passed those 40, but 6 of them failed again after other changes of timing. A reply that finds no free memory is now dropped, and 160 of 160 seeds pass.

## Cost

Nothing is added to a reply. The owner's check takes 43 ns for a write of one operation. A client formats a revision in 85 to 119 ns among 100 timelines, and in 42 to 46 ns without any; the machine was overloaded.
A condition with an ID takes 8 more bytes in the log, and each cold start 12 in the map. A cursor of four shards grew from 56 to 72 bytes.

## Options

| Option | Verdict |
|---|---|
| Random bits in the epoch | 32 bits must also hold the order |
| A random offset of the index, for new clients only | It keeps 24 digits. But a later write, as a released client shows it, would sort below an earlier one from HTTP, with no error |
| The ID in each row of a reply | 8 bytes a row, and a look-up on the event loop |
| The ID as a suffix, from a list for each connection | Chosen. Both forms sort together, and a released client refuses the long one with an error |
| An ID for a new cluster's first history too | It would remove rule 5's constant. But every cluster would then give revisions that released clients cannot parse, from its first write |
