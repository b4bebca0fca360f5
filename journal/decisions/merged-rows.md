# Merged rows, and what the memory cache admits

**Problem.** In `qshard-check capacity` a request cost more the longer a run lasted: 41, 51, 55 and 61 µs in four holds of 14 s. Lists were half of the owner's time.
A first page with random keys takes a few records from each of a shard's runs, and so a key block and a value block of each.

A dump of the cache showed the cause. With 1 GiB it has 80 MB. Metadata grew from 48 MB to its limit of 58 within 20 s, which left 20 MB for blocks. Those were admitted at their second miss, at
50 MB/s and more, so the cache turned over several times a second and was the largest source of garbage.

## Changes

| Change | Why |
|---|---|
| **Merged rows:** the 101 highest records that all runs have of a collection, as one entry | It takes 15 to 35 KB, where each run's blocks take about 12. A list merges it with the memtables, so no write invalidates it. A new manifest does, and the next list builds it again |
| A full cache admits one in 17 repeated blocks, and one in 5 repeated collections | What is read often gets in after a few more misses, and the rest stays out |
| The cache borrows half of the unused memory of the logs | They have three times its reservation, and are mostly empty on a node with few followed writes. A task evicts when the loan shrinks |

One in 61 lists reads the tables nevertheless, so that the disk cache and the successor still learn what is read.

Consecutive periods of 3 s in one saturated run, on a busy machine and before the loan. Later rows have more data, so only neighbours compare.

| Blocks admitted | Collections admitted | Misses a request | Garbage, B | The workers' lookups, µs |
|---|---|---|---|---|
| All | None | 1.60 | 2,969 | 35.2 |
| 1 in 17 | None | 1.65 | 1,881 | 34.5 |
| **1 in 17** | **1 in 5** | 1.75 | 2,139 | 31.2 |
| 1 in 61 | 1 in 5 | 1.95 | 2,489 | 33.0 |
| 1 in 17 | All | 2.09 | 3,145 | 36.6 |
| 1 in 61 | 1 in 17 | 2.03 | 1,917 | 36.8 |
| 1 in 5 | 1 in 5 | 2.14 | 2,996 | 39.2 |
| All | None | 2.21 | 3,868 | 47.5 |
| **1 in 17** | **1 in 5** | 2.18 | 3,379 | 40.4 |

So the two save 11 to 15% of the lookups. **Wrong guess: that merged rows would save a third.** With every repeated collection admitted they raised the garbage from 220 to 310 MB/s, because 20 MB hold only 430 of them.
The loan was not timed by itself. With it and with scans that reuse their memory, a request leaves 1,300 B of garbage.

## Not built

| Option | Why not |
|---|---|
| Whole pages, valid until the account's next write | Busy accounts are written as often as they are listed |
| Extending merged rows by each new run | By calculation, rebuilding is about 3% of the hits at the rates at which a collection stays cached |
