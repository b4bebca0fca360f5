# Half the PUTs, or the failover deadline

The [log limit](../bugs/saturated-rolling-kills.md#the-log-limit-assumed-one-stream) of 4 windows causes most of a busy node's PUTs. The aim was half as many.
**The default does not reach that.** `--log-limit` does, at a cost that an operator must accept.

## What twice the limit saves

Four nodes with `--processors 1` took 32,000 writes of 250 B a second. These are single runs, over 55 s that followed 45 s of the same load.

| | Bucket writes a second | Bucket reads a second |
|---|---|---|
| The fourth version | 27.2 | 52.5 |
| Now, at the default of 64 MiB | 24.2 | 36.1 |
| `--log-limit 128MiB` | 14.2 | 20.6 |

## What it costs

In the simulator, with kills 0.25 to 3 s apart, 8 windows now pass both scenarios at the log limit. 12 and 16 do not. That suggested a default of 8, but the simulator charges no processor time.

Six real nodes of 1 GiB on two CPUs, with 4,096 shards, were killed and restarted 3 s apart under 10,000 writes a second. Both limits ran side by side, three times, at a load average of over 100 on 32 cores.

| Longest outage, s | 64 MiB | 128 MiB |
|---|---|---|
| `bench` | **18.6**, 6.6, 9.2 | **23.0**, 10.6, 14.4 |
| Separate probes | **15.1**, 3.9, 9.0 | **19.7**, 8.4, 12.7 |

So twice the limit adds 4 to 5 s where the default has no slack either.

## Mechanisms that would not help

| Option | Why not |
|---|---|
| Checkpoint a log that only its owner holds, and backfill faster | [Tried](indexed-successors.md#the-log-limit-stays-at-4-windows): three replicas can die within one checkpoint |
| Start on the log's tail, and load the rest in the order of waiting requests | Not built. A condition, a read and a retry each need the whole log, and under load all shards have such a request. Only unconditional writes would keep the deadline, and the target load has none |
| Commit a manifest only for every few tables | It saves under half of a checkpoint's two PUTs, and recovery, erasure and backup would have to know tables that no manifest names |
| One object for the checkpoints of several shards | It could reach the aim. But a table could then be deleted only with the others in its object, which erasure cannot wait for |
| Count only the entries against the limit, without their index | It is a higher limit under another name |
