# Data PUTs expire, so that an erasure is final

**Problem.** No listing excludes a PUT that arrives after it. A [late segment](erased-bytes-return.md), a [late table](late-table-outlives-erasure.md) and a
[resumed replica without the map](slow-map-read-restores-erased-bytes.md) each brought erased bytes back after `--wait-erased`. Each had its own timer, and none closed the case.

## Mechanism

A **permit** `(expiry, version)` is a fact about the bucket: at the date `expiry - lifetime` on the bucket's clock, it had no map after `version`. A process takes a lower bound of that
date before it reads the map. It uses a permit, its own or a peer's, once it has adopted `version`. The fact does not age, so peers pass it on without any echo. A majority's confirmation
is no permit: a minority with the bucket can have a newer map.

Every PUT with users' bytes (segment, table, relocated log, stored answers) is a presigned request that the bucket refuses after the permit's expiry. Each attempt loads the permit first,
and then checks that its content is current:

| Object | Current if | Otherwise |
|---|---|---|
| Segment | The adopted map shows no checkpoint of a fragment | The same slot gets the segment with those fragments zeroed. No other entry is dropped, and the PUT is retried for ever |
| Table | The ownership is open | The job ends |
| Stored answers | They were built under the adopted map, or no epoch in them is checkpointed | They are built again |
| Relocated log | It has only entries after a checkpoint that was read after the permit was loaded. That permit is never renewed | The next trim repeats it |

A sender also stops sending a body whose permit has ended. The **settling time** is the lifetime plus the store's idle timeout, which ends an upload that began in time.

**Lemma.** If a process adopted map `v` a settling time ago, every PUT that the bucket can still apply was checked against `v` or a later map. A permit for an earlier version has a date before `v` was stored.

## When the owner says `erased`

1. Its tables have been free of the account for a settling time. That covers its own late PUTs, those of earlier owners, and relocated logs.
2. The shard's configurations have not changed for a settling time, and each process in them is up. By the lemma, any other process zeroes what it has of the shard.
3. Each member that is up has a **watermark** at the controller, whose permit has not expired, so it was taken after 1 and 2 began to hold. It says for each shard:
   - the lowest position in the member's stream. A segment counts from its submission until a listing, begun a settling time after its last PUT, lacks it;
   - the lowest position that the member may yet store: its known checkpoint as a replica, and its entries as a witness;
   - the index through which its cached tables, and the manifest that it fills them from, are erased.
4. Listings after 1 to 3 show no unknown table, no relocated log or answer with such entries, none in the stream of a member that is not up, and nothing to delete in a collected stream.

## P1

An expired PUT is never given up. A process without a permit reads the map, and any peer's permit serves too. An owner refuses writes when less than a third of the lifetime is left, so a permit outlasts each
acknowledgement by 60 s at the default delay. So a flush waits for a GET only if the holder could not store it for that long, and no peer can read the map either. Before cluster version 5, peers pass on
no permits, and a PUT that has waited 2.5 s for one goes without an expiry.

## Assumptions

The bucket refuses an expired signature, its clock does not step back, and it ends an idle upload within `--bucket-idle-timeout`. The owner tests the first, and the reply names `late_puts` as not covered if it fails.
The lifetime follows the highest erasure delay that the cluster has had, so that no process waits for less than another has signed.
