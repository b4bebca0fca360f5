# A backup reads a rotating share

## Problem

Each run [read all that it reused](../bugs/backup-reuses-damaged-object.md), row by row, at about 100 MB/s for a processor. With the brief's load, a daily run outgrows its day
in the first week. Only a read finds damage that keeps an object's size and ETag, so some reads must stay.

## Options

| Which objects a run reads | Verdict |
|---|---|
| All | The fourth version: 1,707 MB of 1,707 |
| Those whose hash matches the run's number, or the day | Not built: failed runs use up numbers, and schedules vary, so some objects never get their turn |
| The oldest checks first, up to a share of each shard | Not built: a shard with one large table reads all or nothing, in the same run as every other shard |
| A countdown for each object, staggered when it is written | Designed first. After `--keep 1`, or a smaller `--keep`, the countdowns stay bunched unless further rules stagger them again |
| **A turn, and a deadline** | Chosen. The turn comes from the shard's number and the object's offset in the shard's bytes, and only spreads the reads. The age alone gives the promise |
| A seventh of every object, by range | Not built: it is exactly even with any tables, but needs seven times the GETs and a checksum for each range |

The ages are in one object for each shard, `checks`, and not in the snapshot, which an unchanged shard does not rewrite and earlier releases must read. It takes 71 bytes for a table.
An entry stands in for a read only while the listing has its size and ETag, and the manifest names the same table under that key. So a missing or replaced object is
still found by the next run, and a reused key is still compared. Checks that are lost, damaged, or of a run that the catalog cannot place only cost reads.

A run that reached a shard counts for it even if the run failed. Otherwise damage just after an interrupted run's read would last `--keep` + 1 successful runs.

The checks also hold each table's CRC-32. A reread that matches it skips the rows, and a [restore](backup-server-copy.md) needs no download.

## Measured

The aged data set with 68 shards, 301 tables and 1,707 MB, stopped, on the stand-in with its default latency. Three alternating runs with 4 processors, at a load average of 50 to 100.

| Second backup, unchanged | Downloaded | CPU | Peak memory | GETs | PUTs | Time |
|---|---|---|---|---|---|---|
| Fourth version | 1,707 MB | 17.5 to 18.8 s | 1.2 GB | 661 | 5 | 14.0 to 16.4 s |
| Now | 213 MB | 1.4 s | 0.14 GB | 429 | 83 | 14.7 to 16.4 s |

At this size the time is the latency of sequential requests, most of which do not grow with the data. With 1 to 2 ms of latency it was 5.1 s against 0.7 s.

Seven consecutive runs downloaded 213, 210, 262, 211, 226, 258 and 325 MB: each table once, and 12 to 19% in a run. Shards differ in size and no run knows the others' sizes,
so a small cluster's shares are uneven. With under seven tables in all, one run must read over a seventh.

The source's logs and each shard's last log object are still read in every run.

The fourth version restored such a backup and added a generation to it. That deleted the checks, so the next run read everything, and the one after it 213 MB.

## Undone

The rotation [let a run succeed with a generation that could not be restored](../bugs/backup-skips-damaged-object.md). Each run now reads all that it reuses. The checksums stay, and spare it the rows.
