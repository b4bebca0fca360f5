# Valid requests at the limits

`internal/testing/limits` draws a cluster of 96 MiB to 1 GiB and requests at the documented limits. These runs shared five CPUs, on a machine with a load average of 30 to 60.
It found three bugs: [expired keys](../bugs/expired-keys-exceed-memory.md), [unconfirmed changes](../bugs/unconfirmed-changes-exceed-memory.md) and
[the sum of the largest items](../bugs/largest-items-exceed-small-nodes.md), which is open.

Most peaks are the runtime's limit and the executable. After the two fixes:

| Nodes, MiB | Runs | Highest peak, MiB | Requests that never succeeded |
|---|---|---|---|
| 96 | Seed 3, 20 times, without repeats; seeds 4 and 24 with them | 117 | None |
| 256 | Seeds 22 and 23 with repeats. Nine seeds without, of which three had 200 callers and 64 accounts | 264 in seed 40, and otherwise 241 | None |
| 512 | Seed 6, 21 times; seeds 1, 113 and 125, in which half of the later requests are bursts of up to 4,000 reads | 473 | None |
| 1,024 | Seeds 54, 74 and 189, the last with such bursts | 952 | None |

The bursts ran on nodes of up to eight processors, and so tested the memory of the workers' batches and replies.

Some repeats are slow on the idle cluster:

- On a node of 96 MiB, a write can wait up to 13 s after one of 5 MiB to the same account, until that account's usage has decayed. So the repeats of one seed can take minutes.
- A past export of an account took up to 48 s, and a dry run of its rollback up to 33 s.
