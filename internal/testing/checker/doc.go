// Package checker tests a cluster's promises from the outside. It records what clients send and
// receive while faults are injected under load, and checks the record. It shares no protocol code
// with the nodes, only formats.
//
// # What every run checks
//
// The background is the load of package bench or, with --aged, of package aged. Each shard has a client
// of package sequential. On top of those, --history-rate operations a second go
// to a few accounts of four keys each: batches, conditions, deletes, account deletions, gets, lists,
// exports and account revisions. They travel through the Go client, through HTTP, through any --bridge,
// and straight to a shard's current or previous owner, whatever the map says. Writes are repeated under one request ID:
// concurrently, after unknown outcomes, and up to 8 s after success.
//
//   - Linearizability, atomic batches, conditions, rising revisions: Porcupine, for each account. A
//     search that times out is a violation.
//   - Retries apply once: All definite replies under one request ID agree.
//   - Adds, appends, checks and conditions on existence: Package computed replays 12 shared accounts in a model.
//     Each atomic read and each wait must match one of its states.
//   - Expiry: A record is listed until its expires_at, not for long after it, and never again.
//   - Refused writes never appear: No read returns one, and each refused background write is read back
//     as absent (not with --keys).
//   - Reads are not stale: Each background read is aimed at an acknowledged write.
//   - Flush within 5 s: From each acknowledgement until a segment that holds its revision, and all
//     earlier ones of that stream, are in the bucket.
//   - Writable within 15 s: The longest time that any shard kept a write waiting or failing.
//   - The change stream: --consumers partitions are read under load, with pauses and discarded pages,
//     resumed after the final restart, and then read again from the start. Each acknowledged write
//     appears once, whole and in order, unless its account was deleted later; no refused or lost one
//     does. Each loss report appears once.
//   - A consumer group, unless the load has several parts: Three members abandon some pages, and commit others
//     late. Each acknowledged background write is in a committed page, in order, or follows the group's cursors
//     after the final restart. A commit fails once another poll has its partition.
//   - The run proves something: The background load has an acknowledged write, and the histories a
//     successful write and read through each client.
//   - No crash: Only a node that was declared dead may exit by itself.
//   - Nothing is lost: 5 s after the last write all nodes are killed and restarted with empty disks.
//     Every acknowledged write and every recorded account is read back.
//
// The two time bounds are suspended while the bucket is down and for a shard that may wait. In random,
// the flush bound is also suspended for a shard whose owner and one follower cannot flush. They apply
// again from the moment that the fault ends.
//
// A missing write is accepted only if the scenario destroyed its holders less than 5 s after the
// write, its shard had to wait for that reason, and a loss report covers its revision. The history of
// an account that such a loss hit is checked without the lost writes and the replies that their owner
// may have given after them; the rest must be linearizable. Reports made by the final restart permit
// no loss.
//
// # Scenarios
//
// A silent death is SIGSTOP, followed by SIGKILL once the takeover has been measured. Before a fault,
// the checker waits until the cluster is ready, and up to --rebalance-wait for shards to stop moving.
//
//   - backlog: 2 s PUTs; a bucket that hangs, then one that fails; a flooding account. Further bounds:
//     No refusals and at most 2.5 times the PUT rate. In an outage: no acknowledgement after 5 s,
//     cached reads succeed, memory stays within its limit, and writes resume within 5 s. The flood is
//     refused first.
//   - correlated-loss, correlated-loss-two-feeds: Two racks on one feed die silently. Further bounds:
//     No shard waits.
//   - recovery-storm: Five nodes die, the controller among them; 300 bucket writes and 500 reads a
//     second; an old owner wakes. Further bounds: Writable in 5 s, three replicas in 30 s. Waiting
//     shards name their nodes, and resume on a restart or a declaration.
//   - last-holder: An owner and a follower die, and the third replica 5 s later. Further bounds: A
//     shard that waited may lose only its last 250 ms.
//   - isolated-owner: An owner loses only the bucket, its followers, or the controller.
//   - slow-links: Each link carries about a quarter of its traffic, for at least 25 s: an owner's
//     links to all peers; to two followers; then all links, those to clients too, of a node that has
//     just taken over from a dead one. Further bounds: Every shard is writable before the links heal.
//   - cache-faults: A corrupt cache, a full disk, an unwritable cache directory.
//   - successor-caches: An owner dies after its successor's cache was damaged, and after the successor
//     returned with an old one. Then an account is erased. Further bounds: No cache keeps its record.
//   - false-death: One, then three, paused replicas are declared dead and resume. Further bounds: They
//     exit.
//   - pair-death: An owner and a follower die silently. Further bounds: Writable in 5 s.
//   - lagging-survivor: The same, just after they acknowledged writes without the other follower,
//     which is slowed, newly added or paused. Further bounds: Every shard is writable in 5 s.
//   - isolated-minority: A minority reaches only the bucket, with or without clients. Further bounds:
//     No shard waits.
//   - successive-deaths: A shard's three replicas die 2 to 20 s apart, also starting 5 s after a
//     feed's loss. Use --warm-up to let the logs grow. Further bounds: No shard waits.
//   - pair-return: The pair is paused, cut off, or cut off from the bucket too, in turn, and returns.
//     Further bounds: Writable in 5 s; no loss.
//   - five-deaths: Five random nodes die silently. Further bounds: Writable in 5 s; each waiting shard
//     is explained.
//   - repeated-storms: Five random nodes are paused for 6 s, or 15 s if a shard must wait, and the next
//     five 7 s after their return. Further bounds: Writable in 15 s; no running node is marked down.
//   - follower-fault: A follower is paused or killed, in turn. Further bounds: Its shards' p99.9 is
//     under 20 ms.
//   - dead-witnesses: Two witnesses and a follower of one shard fall silent.
//   - policy-change: Changes of the commit policy with a rolling restart, each followed by a pair's
//     death.
//   - rolling-restart, drain, growth: Planned changes. Further bounds: No background call fails, and
//     those of the next item.
//   - rolling-kill, crash-loop, absence: Nodes are killed and return. Further bounds: No node owns over
//     twice the mean, nor 1.5 times in the end, and none exceeds its memory limit of 512 MiB.
//   - saturated-kills: The same bounds, with one processor for three nodes. --rate must saturate them.
//   - lasting-overload: Twice the capacity for two minutes. Further bounds: 80% of the capacity is served, no
//     fail-fast call is pending for 5 s, no node is marked down, and the latency is normal 5 s after the end.
//   - cold-start, swapped-addresses: All nodes stop or are killed. Further bounds: Writable in 30 s.
//   - switchover, switchover-without-bucket, disturbed-switchover, promotion: A standby with twice the shards
//     takes over. They have only the load and the checks of package handover. The source then restarts, and
//     must stay stopped. Further bounds: Every account writes again within 15 s of the command.
//   - random: Up to three overlapping process, link, bucket and disk faults; pair deaths; policy
//     changes.
//
// A shard may wait only if it lost all replicas, or its owner and a follower without keeping a
// majority of its witnesses. With fewer than 12 nodes, "five" nodes are fewer.
//
// # Witness rules
//
// These scenarios always run in-sync, and have trials. Each cuts the links of one shard's owner in
// steps of 200 ms, with a write straight to the owner in each. The owner and one follower then fall
// silent. The other follower, the survivor, lacks the last write. The shard must be writable within 5
// s, with nothing lost.
//
//   - hedge-on-three, hedge-on-two, hedge-on-one, hedge-on-none: The owner loses the survivor, and
//     reaches that many witnesses.
//   - replaced-witness: As hedge-on-two, but a witness with the write is paused, and returns after it
//     was replaced.
//   - late-hedge-reply: A witness's replies to earlier hedges arrive while a new write is on one other
//     witness.
//   - late-hedge: Copies of earlier hedges reach the witnesses after a new one.
//   - late-follower-reply: The survivor's reply to an earlier write arrives. Only some trials reach
//     this state.
//   - hedge-in-next-epoch: The witnesses still keep a run of the epoch before.
//
// In stale-pair the pair keeps running with a client, but loses all other nodes and the bucket. After
// the takeover it reaches the witnesses again. It must acknowledge no write and serve no stale read.
// stale-pair-without-map also drops every map that is sent to the pair, so the witnesses themselves
// must refuse its hedges. Only some trials reach that state.
package checker
