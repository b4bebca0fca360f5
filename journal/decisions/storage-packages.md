# Splitting the storage package

Package `storage` had 34 source files of 5,300 lines, and any method of `Shard` could change any of its state. Now it has 24 of 3,600 lines, and the others only read a shard.

| Package | Job | What it sees of a shard |
|---|---|---|
| `reads` | queries, their tasks, exports and empty ranges | `reads.Store`: a `State` by value, and six calls |
| `changelog` | changes, and reads of the past | three of those methods |
| `evaluation` | duplicates and conditions of writes | two of them |
| `erasure` | the schedule, rewrite and progress of erasures | manifests and log indexes as arguments |
| `garbage` | the node's queue of replaced tables | two counters, and whether it is corrupt |

| Option | Verdict |
|---|---|
| Share a struct of exported fields | no indirect call, but every package could still change a shard |
| An interface with a getter for each field | about fifteen methods |
| One method that returns the state by value | chosen. A write without conditions makes no call through it |
| A package for jobs too | not built. Checkpoints, merges, commits, loads and listings all replace the manifest or wait for each other, so the interface would be the whole shard. Their work is already in `pipeline`, `compaction` and `integrity` |

The simulator's traces of 60 seeds were identical before and after. `BenchmarkWrite` and `BenchmarkRead` make the same allocations. Their times overlap, in three alternating runs on a busy shared machine, where
runs of one version differed by up to a factor of two, so a small change would not show. The engine's tests stay in `storage`, because they drive all of these through its public methods.
