# Timelines

## Problem

An epoch was both the order and the identity of a history. A start on a copy of the bucket cannot know the history that was discarded, so it cannot always
exceed its epochs: [wrong clocks](bucket-copy-with-wrong-clocks.md), [an old copy](preupgrade-copy-reuses-revisions.md), [a chain of restores](restores-reuse-revisions.md) and
[a fast clock before a restore](fast-bucket-clock-outruns-restore.md) each argue that. A revision could then name two writes, so a stale condition held. With fast clocks in the discarded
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
   first timeline therefore begins at least 2^16 epochs above the map's highest. A collision needs 65,536 further epochs of a shard in the discarded history, and slow clocks.
6. **A cursor that has left the shared history** has a foreign ID, or is in an ancestor's discarded continuation. There its loss epoch is a skipped one or belongs to another timeline here, or else
   its index is too high. A loss report then moves it back. Without one, the entry at its index is of a later cold start whose generation the cursor lacks, which the owner looks up in the log.

Not covered: released clients, which keep the clock's protection; a map of cluster version 4, which cannot hold the list; and a copy from before the first placement, which is an empty cluster.

## Options

| Option | Verdict |
|---|---|
| Random bits in the epoch | 32 bits must also hold the order |
| A random offset of the index, for new clients only | It keeps 24 digits. But a later write, as a released client shows it, would sort below an earlier one from HTTP, with no error |
| The ID in each row of a reply | 8 bytes a row, and a look-up on the event loop |
| The ID as a suffix, from a list for each connection | Chosen. Both forms sort together, and a released client refuses the long one with an error |
| An ID for a new cluster's first history too | It would remove rule 5's constant. But every cluster would then give revisions that released clients cannot parse, from its first write |
