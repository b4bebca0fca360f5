# The stream span

[Directories in segments](segment-directories.md) have since replaced the span.

Backfill was meant to make the span unnecessary: a new follower fetches the whole log, so no successor downloads a stream. It did not. At their steady length, the
logs did not fit in the followers' free memory ([recovery](recovery.md)), and when three replicas died 2 s apart, the last death once took 17.3 s.

`qshard-check run successive-deaths --nodes 15 --shards 1024 --rate 45000 --read-ratio 0.1 --keys 1000000`, with nodes of 4 GiB on one busy machine. Each
figure is the time until the shard was writable after its third death.

| Span | Deaths 2 s apart | The same, 5 s after a feed's loss | 3, 5, 10 and 20 s apart, with and without that loss |
|---|---|---|---|
| 14 windows, two runs | 7.9, 17.3 s | 13.4, 11.3 s | not run, for lack of disk |
| 6 windows, one run | 1.2 s | 1.3 s | 1.2 to 1.5 s |

The guess for the 17.3 s, which was not traced: the three nodes of a copyset all own shards of it, so one substitute reads three streams through one window. That is
3 x 14 rounds of 0.35 s, and 1.5 s of detection. Six windows predict 8 s.

The prediction was wrong in a good direction: 1.2 s is a failover with no download, so the shorter logs were presumably backfilled in time. The comparison is not
clean. The machine's load was 30 to 55 instead of 57 to 70, and the warm-up was 150 s instead of 280, since the shorter span is reached sooner.

The cost was calculated, not measured. A node of four processors that takes 1 MB/s now writes its span in 6.4 minutes, where `--checkpoint-age` had applied at 10. So such a
cluster makes about 1.6 times the checkpoints at the normal rate, and 2.3 times at the spike.

Checkpointing a shard once it has had three owners was tried too, and [gained nothing clear](recovery.md).
