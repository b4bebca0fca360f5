# Overload that hurts only its cause

## Problem

Admission limited an account to as much as was free of the buffer and the memtables. That stops one flood, but with 2 s PUTs
nothing drains for about 7 s, each flooding account's usage decays meanwhile, and together they take the rest. Reads had no limit
by account at all, and accounts shared 4,096 counters, so one could be refused for another's load.

## Choice

Each resource sets a share, and an account is refused while its recent usage exceeds one.

- **Buffer and memtables** keep a reserve, of which an account gets a sixteenth of what is left. The memtables' reserve lies above
  their limit, and followers' logs make room for it. Below the limit it would be in use all the time, because checkpoints
  keep memtables seven eighths full.
- **Links and processors** have no count of free bytes, but all of them delay a shard's replies. Once even the quickest reply waits
  100 ms, the share falls by 15% in each 50 ms with a delay above 20 ms plus five times the idle one, and otherwise rises by 1.5%.
- **Usage** is in a set-associative table of 1,024 named accounts, which also serves `qshard top`.

## Measured

Six nodes with `--processors 2` on one machine that was busy with other work. The other accounts write 3,000 records of 1 KiB a second, uniformly.

Twelve accounts offer 1,000 values of 64 KiB a second for 35 s, with PUTs of 2 s and `--memory-limit 256MiB`. Each row adds to the one before.

| Version | Other accounts' writes refused, of 105,000 | Their p99, ms | Flood's writes accepted |
|---|---|---|---|
| `4fab224` | 10,385 | | 9,549 |
| The reserves | 65, 6 | 9.2, 0.8 | 9,148, 8,082 |
| An account needs heap for what it has just written | 0, 7 | 1.0, 1.0 | 8,110, 8,148 |
| For eight times that, up to an eighth of the buffer | 0, 0 | 4.9, 4.9 | 8,108, 8,103 |

One account offers 200,000 lists of 50 KiB a second for 14 s, with `--memory-limit 512MiB`.

| Version | Other accounts' write p99, ms | p99.9, ms | Flood's reads served a second |
|---|---|---|---|
| `4fab224` | 11, 10 | 530, 391 | 5,200, 7,000 |
| The share from queueing delay | 802 | 987 | 6,700 |
| And at most 2 MiB of a shard's results waiting | 15, 13 | 26, 22 | 12,100, 12,600 |

The share from queueing delay was not measured on a saturated network link. In `TestFloodGetsMostOfLinkAndLeavesShortQueue`, a model
of one, a flood of three times the capacity gets 95% of it, and another account's p99 is 50 ms. That misses the aim of 20 ms.

## Wrong guesses

- A delay 5 ms above the idle one is a queue. That held the model's p99 under 20 ms. But on 60 separate machines at 180,000 writes/s, round trips grow
  smoothly with a node's traffic, from about 4 to 10 ms. The hottest accounts were refused for as long as the load lasted, and 3% of all writes
  failed, where `4fab224` failed none. The tables above were measured with that threshold.
- Delay is a sufficient signal. One read from a socket holds thousands of queries, and their results are copied before any delay is measured.
- A share should recover quickly. Steps that grew from the first window on overshot, and gave the model a p99 of 33 ms.
- Two runs of `qshard bench` are independent. They name accounts alike, so the flooding accounts were also the hottest of the other run.

## Not built

- **Shedding a uniform overload.** Its queue is in the clients, where a node cannot see it.
- **Sending acknowledgements ahead of large replies.** Both wait in the kernel's send buffer of one connection, which a node cannot reorder.
