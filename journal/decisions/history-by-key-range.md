# Old history is merged by key range

**Problem.** An account of the design load writes in about 260 of its shard's 432 retained checkpoints, and its erasure rewrote each of those tables: 2.3 GB. Deleting 0.01% of 40 million accounts does that in every shard.

**Decision.** Consecutive intervals are merged once no further one can join them, into tables of 8 MiB that end between accounts. An erasure then rewrites one table of each merged interval. The result is still what one
checkpoint would have written, so no format changes. It reuses the [merge that saves memory](../bugs/history-manifests-exceed-memory.md), with its slots of a 32nd of the retention.

`BenchmarkMassErasure` simulates the 68 shards of a node with 16 GiB at 1/200 of their size, without CPU time, and deletes one account in each during a spike. Deletions first gather for 445 s. No write was refused in any run.

| | Erased after | Rewritten | PUTs | GETs |
|---|---|---|---|---|
| `b8152a39` | 3,315 s, against a delay of 1,800 | 178 GB | 19,600 | 56,300 |
| With the [window](rewrite-window.md) | 615 s | 176 GB | 18,900 | 54,000 |
| **And merged history** | 524 s | 46 GB | 4,000 | 11,500 |

The second row has 1 GB/s, which no real processor limits. One real erasure with 36 hours of history (`BenchmarkErasure`) took 39 s for 1,490 MB before, 14.5 s with the window, and 10 s for 570 MB with both. Runs are most of that rest.

| Option | Verdict |
|---|---|
| Smaller tables in each checkpoint | Eight times the PUTs |
| Let the first merge of runs replace its intervals | No further bytes, but each erasure separates runs from history, so the other merge would stay too |
| One step for each output table, as for runs | By calculation 585 GETs for a slot, since each step reads a part of every input |
| **One step that divides its output** | It holds up to 128 MiB |
| Measure the writes by decoding them, as before; or by their keys | A second download, also for keys, which format 4 stores among the values. The metadata now gives an upper bound |

**Cost.** History is written once more: by calculation 9 PUTs and 40 GETs a second in a cluster of the design load, or $150 a month. A consumer that is behind loads intervals of up to 128 MiB, or a 24th of the memtables' limit,
where it loaded about 9 MB. So it advances fewer shards at a time, and a much smaller node that inherits such an interval exceeds its share of memory for it.

**On real processes.** Six nodes of 2 GiB had 408 shards and 4.3 GB of objects, with `--erasure-delay 4m`. One account of each shard, with records in ten checkpoints, was deleted at once under 6,000 writes/s.
A string of theirs was in 417 objects before, and in none at the first search, after 2 minutes. An equal run, which searched only at its end, refused none of 1.4 million writes.

**Limit.** With 400 million accounts on 30 nodes, 0.01% is ten in each shard. By calculation they touch 1.6 GB of its history and 3.3 GB of its runs, or 670 GB a node. That keeps the default delay only from about 550 MB/s on,
which takes a memory limit of over 20 GiB. Smaller tables of runs would help, at the cost of more tables.

**Test.** `TestErasureRewritesLittleOfOldHistory`.
