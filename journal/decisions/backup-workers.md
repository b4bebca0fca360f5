# Several workers for backup, verify and restore

## Problem

One process checks about 100 MB/s for each processor, and has one link. 200 TB need many machines, of which some fail during a run.

## Options

| Interface | Verdict |
|---|---|
| A coordinator that hands out shards | Not built: one more port, and one more process that can fail |
| Workers lease shards in the bucket | Not built: it balances itself, but needs clocks, and shards are equal anyway |
| Parts, then a separate command that commits | Not built: a schedule needs a second step that waits for the first |
| Parts that join whatever run is unfinished | Not built: after yesterday's run has lost a part, today's first worker completes that run, and the others begin one that lacks it |
| **`--part`, `--part-count` and `--run-id`; the last worker commits** | Chosen. It fits an indexed job, and the workers need not overlap |

A worker stores its record and then lists the records, so at least one finds them all. Two that do store the same catalog or map.

| Question | Answer |
|---|---|
| A replacement finds its predecessor's snapshots | It keeps them. A paused predecessor's record may name them |
| When did such a generation begin? | At the time that the first worker stored before any read. The minimum of the records would miss a killed worker's |
| A backup ends between the starts of two restore workers | The second takes the marker's generation. Otherwise it would supersede parts that have exited with 0 |
| A worker starts after its run has ended | It finishes an interrupted deletion of garbage, and otherwise fails. Success would suit a worker that was killed in its last second, but a schedule with a constant ID would then make no backups, silently |
| A worker starts after a later run has begun | It fails, because each run leaves an object with its ID. At first it began its run again: in an independent model review, the workers A0, B0, A1 and B1 all exited with 0 and added no generation |
| A paused worker stores the catalog's copy late | It never replaces a later stage of its own run |

The catalog's format is unchanged: its nonce is the hash of the ID.

## Measured

The [aged data set](backup-rotation.md#measured) of 1,707 MB. Each worker had one processor, and one stand-in with 5 to 20 ms of latency served them all, at a load average of 70 to 100.
The restore had `--no-server-copy --buffer 64MiB`, because the server's copies leave a worker nothing to do.

| Workers | Backup | Verify | Restore |
|---|---|---|---|
| 1 | 15.5 s | 14.1 s | 9.7 s |
| 2 | 9.6 s | 9.2 s | 5.7 s |
| 4 | 6.3 s | 4.8 s | 4.7 s |
| 8 | 4.5 s | 3.1 s | 4.5 s |

Two more runs with one worker took 14.5 to 15.2, 12.4 to 12.7 and 9.5 to 9.6 s, and two with four took 5.6 to 5.8, 4.5 to 4.7 and 4.2 to 5.5 s. No run used several machines.

**One process.** A table is one request, so the buffer bounds the connections. It was 512 MiB, which holds eight of the largest tables, and now grows with the processors. A `verify` of 3,091 MB
with 12 processors and the default latency downloaded at 910 to 1,000 MB/s with the old buffer, and at 1,030 to 1,630 MB/s with the new one, which is about what the processors check. The whole
command took 5.2 to 6.5 s with either, and on 1,707 MB or with 5 to 20 ms of latency the larger buffer gained nothing. These tables average 20 MB; a long run with larger ones was not measured.

On SeaweedFS, four workers made four backups of a cluster, three of them under load, and then verified and restored the last. Each worker got up to two SIGKILLs at random times, and was
repeated. The restored cluster's export equalled the original's, 17,549 lines. Unit tests kill or pause a worker at each of its requests.

**Memory.** With 256 shards of 730 tables each, as in a cluster of 3 million, the peak was 165 to 260 MB in all three commands. At most 1,024 shards are in progress, and each is listed by itself.
A cluster's `verify` used to list and load all shards at once, and now takes batches of 100,000 objects, or of 512 shards if those have more.
