# The slowest features of each interface

## Problem

Only single 1 KiB writes had been tuned. `internal/cli/bench/features` times the rest through the Go client, HTTP and the CLI; the
[figures](first-version-figures.md#performance-of-each-feature) have the method. The first run showed these gaps:

| Gap | Cause, from a profile or the code |
|---|---|
| `qshard list` printed 84,000 records/s, and `qshard export` 276,000 | Four look-ups in Unicode's tables for every byte |
| An export through the CLI or HTTP was half as fast as through Go, with 5 KB records | Fetching and encoding took turns, and the CLI wrote 4 KiB at a time |
| An import took 91,000 accounts/s, or 120 MB/s | 64 writes for each round trip; one goroutine read 4 KiB at a time and parsed everything |
| A put of 1 MiB took 27 ms, and a batch of 500 KB 2.3 ms | 77% of the nodes' samples were the kernel clearing new huge pages |

## Changes

Old and new ran alternately on new clusters, in thousands of records a second. The third round had the busiest machine.

| Change | Case | Before | After |
|---|---|---|---|
| An export reads one page ahead | HTTP, 250 B | 262, 245, 207 | 418, 334, 275 |
| | HTTP, 5 KB | 55, 55, 41 | 109, 94, 51 |
| | Go, 250 B, where the caller does nothing | 248, 270, 211 | 307, 271, 201 |
| The same, and 64 KiB of output buffer | `qshard export`, 250 B | 204, 185, 123 | 335, 257, 209 |
| The output buffer alone | `qshard list`, 250 B | 183, 179, 102 | 213, 230, 138 |
| Parallel parsing, 256 writers with a context each | Import, 300,000 accounts | 95, 90, 46 | 140, 130, 88 |
| | Import, one account, 250 B | 141, 157, 110 | 141, 146, 100 |
| | Import, one account, 5 KB | 28, 31, 15 | 30, 35, 10 |

Both sides already copied printable ASCII in runs when escaping. That change took `qshard list` from 0.3 times the rate of
`qshard export` to 0.8 to 1.0 times.

An import into one account gains nothing: it waits for one batch after another. With 30,000 accounts of 5 KB, it went from 24,000
records/s to 53,000 in one run each, on different clusters.

Writers, with parallel parsing and 300,000 accounts, in two rounds beside 2,000 live writes/s:

| Writers | 1,000 records/s | Live p99, ms |
|---|---|---|
| 64 | 125, 145 | 1.5, 1.2 |
| **256** | 137, 172 | 5.4, 1.5 |
| 512 | 109, 138 | 2.0, 1.5 |
| 2,048 | 93, 105 | 1.9, 15 |

More writers were expected to keep gaining, and cost more CPU instead. The import takes about 20 µs a record, spread over parsing (19%), the
collector (15%), timeouts (7%) and the queue's map. The round trip here is under 1 ms, so 256 should gain more over 64 on a real network. That was not measured.

## Not fixed

- **The put of 1 MiB** takes 3.5 to 5.2 ms with `--preallocate`, so its gap was this machine's slow first touch of memory.
- **One slow pass.** In four of six runs, one export or list of a 150 MB account took 1 to 4 s longer than the others, soon after its import.
  Reads from the bucket were the guess. But in two reproductions only the first pass was slow, by 1.3 and 1.9 s, and the nodes had
  made just 17 GETs since their start. The cause was not found.

## Reading ahead in lists

`qshard list` of 5 KB records ran at half the rate of an export. `Records` had not read ahead, since a caller that stops early would pay for
a page that it never sees. It now does so after 500 records. 30,000 records took 1.19, 1.08 and 1.16 s instead of 1.45, 1.50 and 1.62 s,
alternating on a busy machine.

## On aged data

`BenchmarkAged` adds the features that read tables; see the [figures](second-version-figures.md#each-interface). The largest ratio was the CLI's: 43 ms for a list that took the Go client 2. Building the parser of all
26 commands, and collecting its garbage, was 41% of the profile. With the selected command's alone, `qshard version` took 19, 21 and 22 ms instead of 38, 42 and 38, alternating on a busy machine.

An aged account's export takes 100 to 140 ms on average through any interface, because some need a GET. Single calls over HTTP take about 1 ms more than through Go; see [HTTP](../decisions/http-api.md#what-the-wake-ups-cost).

## A cached point read

At 450,000 reads/s of 250 B on three nodes, a third of the CPU was the kernel clearing new heap pages. Each read allocated its query, its call, its view and a copy of its result. With scratch fields and a free list,
a read cost 5.7 and 5.7 µs instead of 6.3 and 6.7, and 8.8 in the profiled run. A write at that rate cost 11.0.

At 180,000/s of 1 KiB, a read costs 13.3 to 13.9 µs, and a write 14.4 and 18.7, and 38 in a run whose memory was full. That misses the target of half. The nodes use about 2.5 cores for reads at either rate, because their loops
then run back to back with a few frames in each. The lookup itself is 20% of the profile, or under 2 µs.
