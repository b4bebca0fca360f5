# A TypeScript client

**Problem.** Most servers of this ecosystem run on Node.js. With the former example, which routed HTTP requests itself, a kill of
the base node failed 53 of 59 timelines, and a pause of another hung posts for 30 s. HTTP also costs the nodes three times the CPU.

## Choices

Only the chosen options were built.

| Question | Choice | Why not the other |
|---|---|---|
| Protocol | Binary, with the Go client's algorithm | Retries over HTTP would fix the failures, but not the CPU |
| XXH64 | `xxhash-wasm`, loaded by the first dial | A top-level `await` would rule out `require` |
| Timeouts | One 4 ms timer and one pass over the calls | A timer for each call, and a listener for each on a shared signal, are paid by every call |
| 64-bit integers | Numbers for counters and times, bigints for opaque values and commit times | A `Date` has milliseconds, so a rollback to a change's time would miss that change |
| Strings | An unpaired surrogate is refused | UTF-8 would map two different keys to one |
| An empty condition or cursor | Refused | In Go it means none, but here `undefined` does, and an empty one is a bug |

It lacks three parts of the Go client's handling of overload: failing fast, newer accounts that overtake a backlog, and holding back
further calls of an account that a node has just refused.

## Measurements

Six nodes with 408 shards and the client shared 12 cores of a busy machine. Each run had a new cluster and 30,000 puts of 1 KB a
second for 10 s, from `benchmark.js 30000 10` and `qshard bench --rate 30000 --generators 1` in turn. Both skew their accounts, but
not identically.

| Client | Nodes' CPU for a write, µs | Client's CPU, µs | p99, ms |
|---|---|---|---|
| Go | 52, 56, 55 | 18, 19, 17 | 4, 5, 8 |
| TypeScript | 43, 42, 43 | 33, 32, 29 | 12, 27, 18 |

The nodes probably spend less because Node.js sends larger batches, which also costs it latency. Offered 80,000 calls a second, 30% of
them gets, one process completed 54,000. Its profile is flat: socket writes 10%, garbage collection 10%, request IDs 10%. An earlier
run collapsed to 27,000, when the benchmark did not yet yield to the event loop after falling behind.

Both clients ran at once, at 3,000 writes a second each, while the node that was their only endpoint failed:

| Longest call, ms | Go | TypeScript |
|---|---|---|
| `kill -9` | 281, 241, 173 | 277, 246, 179 |
| Pause | 806, 792, 790 | 1,030, 1,059, 1,014 |
