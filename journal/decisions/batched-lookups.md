# Batched lookups and sends

**Problem.** On aged data, a node with 8 CPUs held 16,568 requests a second with Zipf accounts and 11,892 with uniform ones. Its event loop was
saturated and the other processors were idle. A request took 69 to 98 µs, most of it in table lookups.

**Decision.** The loop keeps all state, and tasks do the two parts that need none.

- **Lookups.** The loop fixes a view of the shard for each read or condition. A task does up to 16 such lookups, into one page buffer that is reused.
  The loop then releases each result under the same rules as one of its own. A lookup that needs the disk or the bucket leaves its batch for the existing path.
  While no batch runs, the first 4 lookups of an iteration stay on the loop, so a lone request has no hand-off.
- **Sends.** Once an iteration has enough replies, tasks make their system calls. A connection has one send in flight.

Replication, recovery and the stored formats are unchanged, and the simulator runs the batches on a part of its seeds.

## Options

Figures are from [the capacity benchmark](capacity-benchmark.md), before [cheap lookups](cheap-lookups.md), and single runs unless noted.

| Option | Result |
|---|---|
| Fork and join within an iteration | Not built: the loop would idle while it waits, and each iteration would wait for its slowest lookup |
| A copy-on-write order of the memtable, so that tasks need no view | Not built: every write would pay for it |
| Batches, and the loop does a lookup itself while all are in use | Held 22,700 a second, and collapsed at 30,000 to 40,000 with idle workers |
| Batches, and requests wait in the admission queue while all are in use | A p99 of 15 ms at 40,000 and 22 ms at 60,000. The throughput ends at 80,000 to 85,000 |

**Wrong guess:** that an overloaded loop should help its workers. Each lookup that it did made its iteration longer, so it collected finished batches later,
found more of them in use, and did still more itself. Waiting in the admission queue keeps iterations short, and keeps the turns of accounts.

Sends in tasks, with 200 clients, in three alternating runs:

| Requests a second | p99 without, ms | p99 with, ms |
|---|---|---|
| 40,000 | 28.2, 28.5, 26.6 | 10.4, 8.6, 8.8 |
| 50,000 | 2,834, 2,753, 3,179 | 32, 44, 23 |

They raise the CPU time of a request at 40,000 a second from 66 to 69 µs to 82 to 87. With 8 clients, whose replies share system calls, the gain is within the noise.

## What limits it now

The loop takes about 12 µs a request: 3.5 in system calls, 1.5 to 2.5 to copy a reply and compute its checksum, and 2 in the admission queue.
A rate of 200,000 a second allows 5 µs, so it needs [workers](workers.md) that own the clients' connections. They have replaced the sends in tasks, and the order of lookup and confirmation.

The first step after the warm-up has stalls of 200 to 360 ms, whose cause is unknown.
