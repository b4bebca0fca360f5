# Workers

**Problem.** With [batched lookups](batched-lookups.md), the event loop still took about 12 µs a request: 3.5 in system calls, 1.5 to 2.5 to copy a reply and compute its
checksum, and 2 in the admission queue. A rate of 200,000 a second allows 5 µs.

## Three processes in place of one

Three clusters ran at once, each with a third of the accounts, shards, memory and rate, and their owners shared the 8 CPUs. Three alternating runs with steps of 4 s,
before workers. The p99 is that of writes, in the worst of the three clusters.

| Requests a second | One process: p99, ms | CPU a request, µs | Three: p99, ms | CPU a request, µs |
|---|---|---|---|---|
| 45,000 | 82, 16, 69 | 57 to 65 | 10, 9, 6 | 103 to 116 |
| 60,000 | 25, 21, 13 | 50 to 54 | 12, 26, 59 | 93 to 106 |
| 90,000 | 229, 221, 18 | 49 to 51 | 95, 82, 66 | 76 to 80 |
| 120,000 | 2,867, 152, 922 | 42 to 46 | 2,228, 791, 528 | 62 to 67 |

So they hold no higher rate, and take half as much CPU again. They also triple the PUTs, members and connections, and leave a hot account on one loop.
