# Switchover and promotion

## Problem

A standby must become the primary in two cases. In a **switchover** the source runs, and nothing may be lost. In a **promotion** it is gone. The hard case lies between:
the source's bucket is down, so it can store neither its last second of writes nor the fact that it has stopped.

## Design

The standby's map holds the operator's request, so the command can end at any time. The request only rises: following, switchover, forced, promotion. Each standby owner passes it on in its pulls.

| Request | The source | A standby shard is ready |
|---|---|---|
| Switchover | Stops once its map holds the **stop**, which names the standby's cluster ID. It hands over only flushed entries | When it has flushed all through the source's **end** |
| Forced | Each owner stops at once, and hands over its committed entries, flushed or not | The same |
| Promotion | As forced, as far as it can be reached. Each node of the standby also sends every node of the source a stop without cursors | The same, or once the source was asked for 3 s and gave nothing. It then pulls no more, and has a loss |

A stopped process refuses every write, read and change request. Each of its owners appends a **stop entry**, and no write after it. The shard's end is that entry, once it has committed.
A process stops when it finds a stop in its map, its cache directory, a forced pull, or the log of a shard that it follows or recovers. It reports the stop to the controller until the map has it.

The stop cannot be undone, so the standby's controller first checks both clusters. The source's controller answers which shards serve and whether the bucket does, and only to a token with the verb `stop`.

One update of the standby's map then ends its role. It begins a timeline above every epoch that the standby has had or heard of, gives each shard a new epoch, and records the losses.

## Safety argument

1. **An owner's end follows every acknowledged write so far.** It has committed in the owner's epoch, so no later epoch had started, and the log holds all that earlier ones committed.
2. **With the stop in the owner's map, no later owner accepts a write.** A later epoch is in a later map, and no map drops a stop. A switchover takes only such ends. So it needs no statement, no disk and no clock.
3. **Otherwise a later owner finds the stop entry,** since a recovery without a loss keeps every committed entry. It indexes its log before it serves. No checkpoint can hide the entry: an owner whose
   map lacks the stop holds the durable point before it, and the successor of any other owner has a later map.
4. **A recovery with a loss needs the old owner's death.** That owner gave its end only after writing the stop to its cache directory. A process that proves the death by taking its address reads the file, and the
   report with that proof carries the stop, so one map gets both. What remains is a disk that is emptied or fails afterwards, and a declaration of death. Forcing is the operator's statement that neither will resume the source.
5. **No stale read.** An owner refuses the reads that arrive after its stop, which precedes its end, and so the promotion. An earlier owner cannot confirm a read once the stop entry's epoch has committed.
6. **The standby has every write.** It is promoted once each shard has flushed an unbroken sequence of ranges through the end. That is a stable fact, so it does not matter which owner reported it.
7. **A retry applies once.** An attempt that the source did not answer lies before the end, and so is in the standby with its request ID, or never commits. Rejections travel too, so a delayed copy of a refused write fails there as well.
8. **One new primary.** The map and each process keep their first stop, and an owner gives its end only to the cluster that its own names. Two standbys that race can block each other, but no owner hands over to both.
9. **A promotion leaves a prefix of each account.** An account is in one standby shard, whose ranges are unbroken. A shard that is still copying is never ready. An owner that has given up
   appends no more, not even a reply in flight, and reports only a flushed log. The update takes only reports of the current epochs. So a loss report names the shard's last entry.
10. **Revisions stay unique.** The new timeline's random ID sets them apart from all of the source's, also from those that the standby never saw. Cursors name the source's cluster ID, and so expire.

## Clients

The handshake says whether a cluster is a standby, and which cluster it follows or followed. A client keeps to one cluster, with two exceptions: it leaves a standby for that standby's source, and a cluster for
one that was promoted from it. A refusal by a stopped source makes it dial its other endpoints, and retry. Its pending writes keep their request IDs, and count as possibly applied.

A standby that has the request answers `unavailable` in place of `permission_denied`, since some of its nodes learn of the promotion later than the command does. An operation of several steps that holds shard numbers
or positions starts again in the other cluster. [Its calls are bound to one cluster](../bugs/clients-mix-state-of-two-clusters.md), so none of that state reaches the other.

## What it does not cover

| Case | Why it stays |
|---|---|
| A promotion whose source runs but cannot be reached | Both then accept writes. The command is the operator's statement that the source has ended |
| A forced switchover whose standby needs entries that the source has only in tables | The bucket has them. The check refuses a backlog of over 10 s, and a promotion gives up on those shards |
| The standby is lost between the stop and the promotion | The stop is permanent, since the source cannot know that no promotion happened. A backup of the source restores to a new cluster, which the stop does not name |

## Options

| Option | Verdict |
|---|---|
| A frame that spreads the stop, and an end once a commit set has it | A new owner also takes answers from the bucket and from seals, which would each need the stop. An entry is in all of them already |
| An end once every member has the stop | One node that is down would block, even if it holds no shard |
| Every switchover hands over unflushed entries | The source could lose them and resume, and a later stop in its map would then pass for a clean end. Only the operator's statement excludes that |
| The command drives the steps | It would need both clusters' endpoints and credentials, and an interrupt would leave no primary |
| A promotion that never touches the source | A source that has only lost its bucket would keep serving reads, and its last writes would be lost for no reason |
| A separate option with the standby's endpoints in the clients | It would need swapping after each switchover. The handshake says which cluster is which |

## Objections

Two independent model reviews attacked the first version of the argument. Neither found a loss, and both found ways to be left with no primary.

| Objection | Change |
|---|---|
| A switchover to a standby that is copying, stopped or hours behind stops the source for nothing | The check |
| A drill that promotes a standby stops the healthy source | `promote` is refused while the source and its bucket work |
| A token that can read could stop the cluster | The verb `stop`, which no role has |
| A power cut of the standby could take its log below the loss report | A shard is ready only once it is flushed |
| An erasure query with a source's revision compares indexes of two logs | It gets `not_found` |

## What went wrong

- **The lag is the wrong measure without the bucket.** It includes the age of unflushed writes, which a forced handover gets at once. The check then uses the lag of only those shards that have flushed entries left.
  One of 400 forced seeds showed that a pull behind an unflushed deletion still counted as such a backlog, for as long as the bucket was down.
- **The first seeds missed five of 16 mutations.** A follower stops with its owner and the controller records the stop at once, so no owner ever needed the stop entry. The simulator now withholds the map's updates,
  and gives the shards to processes that lack the stop. It also delays the disks, the followers and the standby's flushes, and lets the source answer again while the promotion's PUT is in flight.
- **The first scenario repeated no write on the new primary,** since its retries had all been answered before the stop. Each account now repeats its last write to the source, and a run without such a repeat fails.
- **Fail-fast calls of the Go client took the stop for an overload,** when they inherited the refusal of an earlier call of their account.

## Measurements

Six nodes on each side and twice the shards, on one machine of 32 vCPUs with a load average of 50 to 90. The bucket takes 50 to 500 ms. Times are from the command's start until every account has written again.

| Scenario | 32 or 64 shards, 2,000 writes/s | 4,096 shards, up to 30,000 writes/s |
|---|---|---|
| Switchover | 3.2, 3.4 s | 4.4 s |
| Forced, after 6 s without the bucket | 4.2, 4.0 s | 4.3 s |
| The command killed, and a node of each cluster killed or paused | 6.0, 6.6 s; with 256 shards 4.7, 5.2, 5.9 and 6.3 s | |
| Promotion, with a node of the standby killed | 9.0, 10.1 s | 10.6 s |

No switchover lost a write, and the promotions lost the last 1.3 to 1.4 s. A promotion then spent 3 s asking the source, which `--force` skipped, and 3 s waiting for progress. [It now asks for longer](../bugs/promotion-stops-draining-source.md). A forced switchover spends 2 s on the source's probe of its
bucket, and took 3.5 s after an outage of 3 minutes too. With a bucket that answers at once, the longest write in a switchover took 0.9 s. 700 seeds of each of the three kinds passed.
