# Consumers of large values catch up slowly on small nodes

Case `large-values-drain`, from a lead of an independent model tester, whose consumers of large values had not caught up after 40 s. **It is no stall, and nothing was changed.**

Four nodes held checkpointed random values of 900 KiB, at the default bucket latency, on a busy machine. Each row is one run over HTTP.

| `--memory-limit` | Shards | Consumers | Changes of each consumer | Longest time without a change |
|---|---|---|---|---|
| 256 MiB | 64 | 4 | All 200 within 2 s | 0.1 s |
| 128 MiB | 32 | 1 | 365 of 400 in 102 s | 3.8 s |
| 128 MiB | 32 | 4 | 126 to 149 of 400 in 100 s | 10.1 s |
| 128 MiB | 32 | 4 | 116 to 139 of 800 in 100 s | 8.3 s |

**Cause.** Such a node has a few MiB for loaded history, and a load reserves four times its stored size. So it loads one interval at a time, and the bucket's latency sets the rate: the third run had 3.2 GETs a second for each node.

**Wrong guess.** Consumers seldom displace each other's intervals. That run downloaded 1.4 times the bytes that it delivered.

**Not tried.** A reservation that shrinks once a table's metadata has been read would allow more loads at once.
