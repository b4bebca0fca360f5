# One commit point for the map

## Problem

Cluster version 4 commits an update by a compare-and-swap of `map`, and stores it twice more, as a proposal and as a copy, to notice a
[rollback](../bugs/map-rolled-back-to-copy.md) of that object. A failover takes 11 PUTs. A rollback brings an old ETag back, so a late swap gives one version two
contents, and a [declared owner reads a map that shows it as up](../bugs/foreign-map-lifts-fence.md). A start on a map that lacked epochs went on, and needed
rules for [the streams that it omitted](../bugs/omitted-stream-keeps-erased-bytes.md) in recovery, collection and erasure.

## The protocol

1. **Commit.** The successor of a map with cluster version 5 is committed by the creation of `maps/CLUSTER/VERSION`, with `If-None-Match: *`.
   Only a process that holds the committed version before it sends that PUT.
2. **No number is deleted.** An old version is replaced by a tombstone of a few bytes, once `map` is later.
3. **`map` names the cluster, and holds some committed version,** from which a search starts. The controller advances it after each commit, off the path of
   a failover, and only to a version that a search from it has found. So does each node after a clean stop. It commits only the first map of cluster version 5: that of a creation, a restore or a finalization.
4. **Read.** A process that knows version N reads `map` and number N+1 at once, and also N until it has seen that in `map`. If N is present and N+1 absent, N is the result.
   It adopts a later version at once, and then probes the numbers after it, several at once, until one is absent. Only a tombstone at the end of the probes causes a LIST.
5. **A cold start** compares the streams with the map before its first update, and so before any seal. It exits if a stream has an epoch that the map has not activated, or belongs to a process
   that the map lacks and was never collected. A mismatch counts only against a map that is read after the streams. A minority that was paused or could not read the map makes the same check
   before it updates the map, but keeps its memory and waits. The process that finds a rollback holds no lease from then on.
6. **Each node records** the bucket, cluster ID, timeline, version and digest of the last map in which it is a member, in its cache directory. It refuses to start on an absent or older map, or on another
   history or cluster, unless `qshard restore` made that cluster and the node has never left it. No record is no evidence.

## Safety

Assume a store with linearizable requests for each key, in which only qshard deletes or replaces objects. Requests may be delayed, repeated or applied after they have failed.

**One content for each version.** A key goes from absent to a map to a tombstone, and never back. So at most one creation applies, however late. By induction on rule 1 the numbers
have no gap. `map` and peers carry only versions that were committed.

**What a read proves.** A result M needs a GET of M+1 that was sent after the call began and found nothing, or a listing that began after it and ended with M. Numbers have no gap and never vanish, so M is at least
every version that was committed before the call began. A lease may count from the start of the call. It proves nothing about the time of its return. The result of a commit, and a map from a peer, prove no freshness.

**Finalization.** The commit point of version V+1 is a function of the content of V: `map` if its cluster version is 4, otherwise the number. V has one content, so V+1 has one commit point. The finalizing
version F is committed by version 4's swap. Every swap of version 4 expects the ETag of a version below F, which `map` never has again. Version 4 stores copies only of committed versions, so at most F, and
deletes only those below its own. The previous release cannot decode `map` from F on, and exits. If `map` is rolled back below F, it finds the later keys under `maps/`, and exits too.

## If the assumption fails

| Damage | Result |
|---|---|
| `map` is rolled back | Nothing: searches take longer until the next commit or clean stop advances it. Below F it is a map fault |
| `map` is missing, damaged or foreign | A map fault, as before. It may be the visible part of an emptied or mixed bucket |
| The newest number is lost or damaged | `map` has it, except for one PUT's time after the commit, or after a crash of all nodes in that time |
| Any number is lost, and a process that has not seen it creates it again | Nobody uses that content: readers prefer `map`, a process reads before its first commit after a pause or a failed read, and it reads `map` again after a commit or a read that took 6 s. A start does so whenever a number is later than `map` |
| `map` is rolled back, and all later numbers are lost | Running nodes that know a later version have a map fault. A start is refused by a node's record, or by a stream with a later epoch or process |
| The same, with empty disks and no flush since | Not noticed: bucket and disks equal those of the earlier time |
| The same, while a process that missed those versions has a PUT in flight, or reads the map | No request can have a condition on another key, so the PUT commits, and the reads equal those before the update. A declared owner can then serve stale reads. Only a read of every stream in each poll could narrow that, and not before a flush or a seal |
| The same, and a running majority missed those versions | At first it was not checked, because that would lengthen each failover after a failed poll. It [now is, after a gap of 3 s](../bugs/lost-map-versions-go-unnoticed.md), and an expired lease waits for a search for its seal |
| The whole bucket is rolled back under a running controller | It can commit until its next poll, about 1 s. `map` never advances across the gap, so the fault stays, and `verify` names the number beyond it |

The simulator's checks once demanded more than two of these rows allow:

- Seed 30005415 crashed all nodes 0.46 s after a commit, before `map` had it, and removed that number. The version had begun no epoch and added no process, and simulated nodes start without
  their records, so the bucket equalled that before the commit. Only waiting for `map` before each use of a version would prevent that, at a second round trip in each failover. The random damage now
  removes no object for which all four hold: it commits the newest version, `map` is older, no epoch that it began has a flush, and no process runs. It still corrupts that object, and a script shows that the records refuse the start.
- In seed 1030002861 a paused owner renewed its lease from the rolled-back map, and accepted a write that no follower acknowledged. The checker now grants a lease to a process whose
  version was the newest in the bucket within the last 4 s. It still rejects each wrong result, and each commit.

## Options

| Option | Result |
|---|---|
| Delete old numbers below a rising bound | A commit and a read must check the bound *after* their request, because a late PUT can create a deleted number again. That is a second round trip in each step of a failover and in each renewal of a lease |
| **Tombstones** | One more PUT for each version, in the background, and one small object that stays. A cluster without failures or moves makes no versions |
| Find the newest by a LIST | It costs as a PUT, for each poll |
| Poll only N+1 | In an emptied bucket that renews a lease |
| Repair a missing `map` | A controller that commits into an emptied bucket would hide the loss of everything else |
| Give each version its parent's checksum | Proposed by an independent model review for the last case above. Not built: the comparison of epochs already refuses most such maps |

## Results

The simulator, with 12 nodes, 48 shards and requests of 50 to 500 ms; 30 seeds, before and after this change alone. The counts are of requests for the map in the 15 s after the fault.

| Fault | Median and longest time until all shards are writable | PUTs | GETs | LISTs |
|---|---|---|---|---|
| An owner crashes | 226 and 424 ms, then 111 and 320 ms | 15.1, then 8.8 | 40, then 81 | 0 |
| The controller dies silently | 1.20 and 1.40 s, then 1.11 and 1.45 s | 14.8, then 8.5 | 46, then 104 | 0 |
| All nodes restart | 6.09 and 6.70 s, then 5.69 and 6.48 s | 84, then 50 | 206, then 407 | 12, then 0.7 |

An urgent update takes 5 racing PUTs and one of `map`, against 11, and later one tombstone. It waits for the fastest of five, and no longer for the slower of two such. A poll takes two GETs
instead of one. On an idle cluster only the controller polls.

## Wrong guesses

| First version | What showed it | Change |
|---|---|---|
| A poll returned only once it had the newest version | With GETs of 3 s, a declared majority learned of it 3 s later, and served stale reads | It adopts what the first round trip finds. Only the renewal of the lease waits for the second |
| The check of the streams cost a cold start nothing that mattered | A restart on new addresses took 15.8 s | A summary takes two round trips, the registration runs beside the search, and the challenge's first read beside the check |
| A start without a LIST could only be faster | With PUTs of 2 s, nodes joined in two updates instead of one, and 7 of 48 seeds took up to 15.7 s | Early listings also cover dead replicas, inactive epochs and a process that has just joined. None of 96 seeds then missed 15 s |
| Any later map ended a survivor's need for the check | A random seed adopted one that the bucket had kept, and committed over the lost ones after it | Only a check or a majority ends it |
| A check covers every pause and failed read before its end | In seed 811511 it read the streams before a pause of 26 s and ended after it. The survivor committed version 26 over a lost 39 | It covers only those before its start |
| The creator searches like any other start | In seed 2389 it found itself dead, and panicked | It starts on its first map |
| Any restored cluster is an explicit choice | An independent model review started the nodes of a second restore on the prefix of the first, and they served its old data | The record lists the clusters that the node has left. A staging copy stays accepted: nothing tells it from a replacement |
| Each adopted map is worth recording | A node that a staging copy rejected for its ID was then refused by its own cluster | Only a member records |
| A higher version continues the record | After a rollback, one node with an empty disk committed the missing number. The others, restarted by a supervisor, accepted it within 2 s, and a flushed write was lost | A start compares the digest of the recorded version, at the cost of one GET. The controller's incarnation did not suffice, because a challenge keeps it |
| A commit that was refused may repeat its PUT if it finds no winner | Seeds 51013865 and 51017610 rolled the bucket back in between, and the loser gave that version a second content | It only repeats the GET |
| The controller advances `map` in time | After each of 6 clean stops it was 1 to 3 versions behind, so one damaged object prevented a start | Each node advances it before it exits |

**Tests.** `mapcommit_test.go` and `mapcheck_test.go` in the simulator, `store_numbered_test.go`, and `lastmap_test.go` with real processes.
