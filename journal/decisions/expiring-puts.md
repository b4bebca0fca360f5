# Data PUTs expire, so that an erasure is final

**Problem.** No listing excludes a PUT that arrives after it. A [late segment](../bugs/erased-bytes-return.md), a [late table](../bugs/late-table-outlives-erasure.md) and a
[resumed replica without the map](../bugs/slow-map-read-restores-erased-bytes.md) each brought erased bytes back after `--wait-erased`. Each had its own timer, and none closed the case.

## Mechanism

A **permit** `(expiry, version)` is a fact about the bucket: at the date `expiry - lifetime` on the bucket's clock, it had no map after `version`. A process takes a lower bound of that
date before it reads the map. It uses a permit, its own or a peer's, once it has adopted `version`. The fact does not age, so peers pass it on without any echo. A majority's confirmation
is no permit: a minority with the bucket can have a newer map.

Every PUT with users' bytes is a presigned request that the bucket refuses after the permit's expiry. Each attempt loads the permit first, and then checks that its content is current:

| Object | Current if | Otherwise |
|---|---|---|
| Segment | The adopted map supersedes no fragment's epoch, and has not dropped this process as the learner of one | The same slot gets the segment with those fragments zeroed. No other entry is dropped, and the PUT is retried for ever |
| Stored answers | The same, for each answer with entries | Those answers are left out |
| Table | The ownership is open | The job ends |
| Relocated log | It has only entries after a checkpoint that was read after the permit was loaded. That permit is never renewed | The next trim repeats it |

A sender also stops sending a body whose permit has ended. The **settling time** is the lifetime plus the store's idle timeout, which ends an upload that began in time.

**Lemma.** If any process adopted map `v` a settling time ago, every PUT that the bucket can still apply was checked against `v` or a later map. A permit for an earlier version has a date before `v` was stored.

## When the owner says `erased`

1. The shard's manifests have been free of the account for a settling time, as this process saw them as the owner or the successor. That covers tables, also of earlier owners, and relocated logs.
2. Each **holder**, which is a replica, witness or learner of an epoch that is not superseded, is up. Any other process that is not up has been no holder for a settling time, so by the lemma it stores nothing of the shard.
3. Each member that is up has a **watermark** at the controller, which expires with the member's permit, and so was taken after the rewrite. It says for each shard:
   - the lowest position in the member's stream. A segment counts from its submission until a listing, begun a settling time after its last PUT, lacks it;
   - the lowest position that the member may yet store: after the durable point that it knows as a replica, and its entries as a witness;
   - the index through which its cached tables are erased.

   A member sends none for a settling time after it has stored answers with entries.
4. Listings show no unknown table, no relocated log or answer with such entries, and no such segment of a process that is not up. What they delete counts until a later listing lacks it. Steps 2 to 4 use one map.

## P1

An expired PUT is never given up. A process without a permit reads the map, and any peer's permit serves too. An owner refuses writes when less than a third of the lifetime is left, so a permit outlasts each
acknowledgement by 60 s at the default delay. A flush therefore waits for a GET only if its holder could not store it for that long, and no peer can read the map either. That wait cannot be avoided: such a process has the same
inputs whether it holds the last copy or an erased one. If the map is missing, damaged or foreign, no read can renew a permit. Flushes then go without an expiry, because P1 comes first.

At cluster version 4 each process reads the map itself, and zeroes nothing, because the earlier release would report damage. The reply then names `late_puts` as not covered.

## What was checked about stores

| Fact | Source |
|---|---|
| S3 checks the expiry only at the start of a request | Its user guide, "Download and upload objects with presigned URLs" |
| S3 ends an idle upload with `RequestTimeout` | Its list of error codes, which gives no duration. The default of 20 s was not measured |
| SeaweedFS 4.18 refuses an expired PUT, and enforces `If-None-Match` and `If-Match` in a presigned one | `TestContract`, and `--wait-erased` on three nodes. Its idle timeout is 120 s by `weed server -h` |
| A node's own clock has no part | The signature's date and duration come from the responses' `Date` |

Nothing was run against S3 itself. The argument assumes that the bucket's clock does not step back, and that no proxy holds a request that the store has already admitted. The owner tests whether the store refuses an expired PUT. If it does not,
the owner lists the streams of members that are up too, and names `late_puts`. The lifetime follows the highest erasure delay that the cluster has had, so that no process waits for less than another has signed.

## Options and wrong guesses

| Option | Outcome |
|---|---|
| Sign the same body again after a read of the map | Wrong: the resumed process then stores the erased bytes itself. Later headers have each fragment's size, so zeros replace it |
| Delete no segment before its PUT has expired, so that a late one meets `If-None-Match` | Not built: it keeps all garbage for minutes, and trusts the deletion |
| One time as the watermark | Not built: one shard that waits would block all others, and a trim follows a deletion by a whole checkpoint age |
| Built first: zero only checkpointed epochs, and restart the wait at each change of the shard's configuration or owner | Safe but slow. In `TestErasureHasSlackUnderFaults`, with a delay of 180 s, the confirmation took 88 s at the median and up to 298 s. Counting only holders that have left and are not up, and the successor's view of the manifest, brought all under 180 s |
| At cluster version 4, send without an expiry after 2.5 s | Dropped after an independent model review: a process that is paused across the finalization would do so too |
| A missing permit only refuses writes | A random seed showed an owner at version 4 whose reads of the map failed, and which stayed the owner. It now counts as stalled |
| Drop a permit that is ahead of the bucket's date | A response that was held up lowers the estimate too, and would refuse writes. The permit is shortened instead |
| A key for each table in the manifest | Not built: it needs no clock, but leaves the segments |

That review also found the stopping learner, which flushes entries of an epoch that is never superseded. A wrong guess was that a witness keeps its last hedged entries for ever. The mutation of the code that dropped them survived, because the owner already announces each durable point to it, and that code is gone.

**Cost.** With `--erasure-delay 30s` on real processes, `--wait-erased` takes 40 to 43 s, of which 35 s are the settling time. A stream that falls idle, and a shard after an erasure or a takeover, are listed once more. Each relocated log takes one more GET.

## Found by an independent model review on real processes

| Fault | Before | Now |
|---|---|---|
| The bucket's policy denies presigned PUTs, and the nodes are upgraded in turn | Each passed its probe, and acknowledged writes that none could flush. A kill lost 20 of 512 | The first node exits at its start. Backups need no such PUT, so the check is separate |
| A proxy's `Date` is 30 s behind the store, with a lifetime of 15 s | Each renewed PUT had expired already, and status blamed the credentials. A kill lost 150 of 361 | `Request has expired` proves that the bucket's clock has passed the signed time, so it is a second lower bound for an hour. None of 1,946 writes was lost or refused |
| The PUT that tests the expiry gets 403 for another reason | The expiry counted as enforced until the process ended | A valid PUT must then reach its condition |
| A table of the previous release arrives 15 minutes late | It stayed for up to 6 hours, and no longer for 20 minutes | At cluster version 4, one more listing follows after 20 minutes |

Flushing without an expiry after such a refusal was not built: the other nodes would go on reporting final erasures. A store with another message for an expired request gets no correction of the clock.

With a restart every 12 s among four nodes, no erasure was confirmed until about 20 s after the last one, because a holder had always left within the settling time. MinIO 2025.01.20, which verifies signatures, accepted the presigned PUTs with temporary credentials
and a prefix with `=`, `+` and a space.

## Caches

A successor's failed load of a manifest counted as a confirmation, so one without the bucket kept a deleted account. Now only a successful load ends the doubt, and a quarter of the delay in doubt drops the shard's tables. The price is that a
successor which hears of a checkpoint just before an outage of over 7.5 minutes has to fill that shard again. Owners keep their caches.

The retention of an earlier process's files counted from each start, so a restart loop prolonged it for ever. A file in the cache directory now adds up the running times. The wall clock would also count the time for which the node was stopped, and so empty the cache at each reboot.
