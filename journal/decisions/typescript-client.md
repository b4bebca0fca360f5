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

It lacks two parts of the Go client's handling of overload: failing fast, and holding back further calls of an account that a node
has just refused.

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

## Faults that a review found

Each was reproduced against a scripted node, by a test in `clients/typescript/test`.

| Fault | Before | Fix |
|---|---|---|
| Credit and retry tokens went to calls that were about to end | Below | After a call ends in flight, those of over half its age get one turn in eight |
| A recovered shard's backlog waited for tokens | One success released 2 calls | It releases all that are due for the shard |
| Reads delayed writes | 1,000 reads preceded a write | At most 8, with the Go client's weights |
| A distant client got one window in each round trip | 10 calls for a grant of 10 | It adds what is in transit: 10, 11, 20, 21 |
| One backlog at `maxPendingBytes` got all of a node's calls refused | | A shard's only write and only read have room |
| Equal reads each cost a request | 5,567 attempts for 5,000 reads | They wait for a shared request |
| With minor version 0, a ping's reply was ignored if it took two reads | Abandoned calls kept the window closed | The connection keeps its last ping |

A scripted node that served 2,000 writes a second in 10 ms each was offered 4,000 with a timeout of 1 s. In three runs on a shared machine,
0, 9 and 17 a second succeeded, and about 1,900 had an unknown outcome. Now 1,722 to 1,726 succeed, and 246 are unknown. Those are the
eighth of the turns that keeps a call with a long timeout from starving.

Two of the Go client's rules were not ported. It finds expiring calls by their deadlines, but an `AbortSignal` has none. And it makes
a waiting read the next request, which ends if that caller gives up. Here a shared request is a call of its own, created after all its reads
and canceled with the last, so it needs no sequence numbers.

All fixes together cost no measurable CPU. `benchmark.js 20000 5 0.5` against six nodes on 8 shared cores, alternating, took 40, 38 and
39 µs a call before and 36, 38 and 39 after. The p99 was 40, 50 and 31 ms before and 39, 57 and 37 after.
