# Deterministic simulation

## Problem

The protocol core had compiled but never run. Its bugs need several faults in a particular order, and a run on real
processes takes tens of seconds and cannot be repeated. The goal was a million replayable seeds at under 50 ms each.

## Design

**Tasks are coroutines.** `iter.Pull` runs the production task code unchanged. A crash unwinds a task with a panic at its
suspension point, so it cannot issue another request, while requests already sent may still be applied.

**The checkers use revisions, not a search.** A general linearizability search would have to guess which unknown writes
applied and which acknowledged ones a loss report excuses, and it cannot say whether a loss was legitimate. Every entry
crosses a process boundary before it commits, so the checker rebuilds the tree of logs from frames and segments, and judges
each reply when the process produces it. I did not build the search here; the black-box checker has one.

Wrong guesses, each of which raised false alarms:

- *A reply relies on the start entry of its owner's newest epoch.* An owner that continues into a new epoch completes
  reads of the old one first (seed 24), and a checkpoint can end in inherited entries (seed 11). The checker now restates the
  commit rule, marks included, and finds the epoch that committed the entry. That is also stricter: it catches a wrong
  in-sync commit at once instead of after two deaths.
- *Epochs reveal their starts in order.* An owner without connected followers can pass through an epoch unseen (seed 5160).
- *A client may ignore a reply after its attempt timed out.* Without a cache, an export took longer than the timeout (seed 9).
- *The cold start's reads end within the 15 s of P5.* In seed 54912 the shard served after 4 s, but an export crossed dozens
  of 1,000-byte tables at two 500 ms GETs each. The cold start now demands a write within 15 s, which is the promise, and
  gives reads a minute.
- *A sent clear ends a mark.* It can be lost with its owner (seed 9374).
- *Operator requests end with the faults.* A drain or declaration is relayed for 30 s, and took nodes away during the phase
  that allows only one death (seeds 1952 and 824).

**Random faults alone missed rare paths.** In 600 seeds they reached one truncation, no void seal and no service after a
false declaration. I added a fault that keeps a falsely declared pair committing while the seal is delayed, and delays of
one kind of request or frame that last for the whole fault phase. In 20,000 seeds, 197 then reached a void seal and 127 the
stale service. Truncation was seen in 252, partly because its detection now counts former owners too.

**Cost.** 38 ms a seed (600 seeds, 23 s of CPU). The profile is flat: JSON reports 13%, map decoding 9%, map encoding 4%,
the event heap 2%. All but the last is production code, so I left it.

## Bugs found

Any change to the code moves the seeds, so each number holds only for the commit before its fix. Fixes with a test name
have a script in `internal/testing/sim` that I saw fail without the fix.

| Seeds | Symptom | Cause | Fix; test |
|---|---|---|---|
| 3 | A shard recovers for ever | `omitzero` on `*Position` calls `IsZero`, so a loss after position 0 never reached the controller | `omitempty`; `TestLossOfBothHoldersIsReported` |
| 614, 1051, 1719 | Recovery takes over 15 s with a 500 ms bucket | The streams of dead configurations were read one configuration at a time | Read all dead replicas' streams at once; `TestRecoveryAfterRepeatedDeathsMeetsDeadline` |
| 1192, 1331, 1642 | The same | The update that activated a recovered epoch also began another, which started the recovery from nothing | A recovering shard whose replicas are up keeps its configuration |
| 2191 | Writes are refused for ever | Inherited entries filled the follower's buffer, so it refused the start entry that would have made them durable | Accept entries up to the start; `TestInheritedEntriesDoNotBlockStartEntry` |
| 4806, 5795, 6520 | `declare-dead` cannot unblock a shard | It chose the node's oldest incarnation that was down, which was running | Apply it to every silent one; `TestDeclarationReachesEverySilentIncarnation` |
| 7513 | A controller declared dead never exits | All its peers were dead in its map, so it suspected nobody and never polled | Poll with fewer than three nodes; `TestLoneControllerLearnsOfItsDeath` |
| 60666 | The bucket holds a map that no node knows | A failed swap was applied later, when its reason had passed | Swap again until the version is taken; `TestFailedMapSwapCannotApplyUnnoticed` |
| 102018, 105554, 107774, 110629, 118158, 126141 | A shard waits for two running nodes | One node could not reach two others. They were evicted one by one, and the controller never evicts itself | Reports name nodes that cannot reach the controller, and the common end of broken links is evicted; `TestControllerCutOffFromTwoReplicasStepsDown` |
| 128753 | Three nodes declared dead serve for ever | An isolated new process applied `--declare-dead-after` to all others, and alone it began no recovery that would seal them | The controller seals needed dead streams, and a process that hears nobody declares nobody |
| 21376, with the cut-off phase in every seed | An owner without the bucket is never replaced | Its memory was full, so it accepted nothing, and no flush stalled | An empty segment every 2 s while memory is full; `TestOwnerWithFullMemoryAndNoBucketIsReplaced` |

All are failures of availability. No seed broke P1 to P4, so I checked that the checkers can fail:

| Removed rule | First failing seed | Reported as |
|---|---|---|
| Two witnesses must vouch | 94 | P1: a flushed entry is lost |
| Unmarked followers are required for commit | 8 | P3: the entry is not committed |
| One follower's answer needs witnesses | 2 | P1: lost while a holder lives |
| Followers flush by age | 9 | P1: not in the bucket after 5 s |
| The durable point is committed | 2 | P4: uncommitted checkpoint |
| Losses are reported | 7 | P1: no loss report |

After the last fix, seeds 1 to 70,000 (600 simulated hours) gave only the slow export above.

Two limits remain. A late PUT whose sender has died can still leave an unknown map in the bucket until the next update
meets it. Three or more idle processes that were all falsely declared dead, the controller among them, notice only when one
flushes or updates the map.

## 60 and 600 nodes

`qshard-sim scale`, 4,096 shards, seed 1, one run on a shared AMD EPYC. Each cell is control frames, bytes and CPU a second.

| | 60 nodes | 600 nodes |
|---|---|---|
| Map | 2.4 KB | 28 KB |
| Median node | 232, 7.8 KB, 4.3 ms | 272, 8.4 KB, 1.6 ms |
| Controller | 708, 146 KB, 20 ms | 7,188, 1.3 MB, 76 ms |
| Median node, 10 s after a crash | 280, 127 KB, 5.1 ms | 346, 2.1 MB, 3.5 ms |
| Controller, 10 s after a crash | 807, 404 KB, 19 ms | 8,675, 35 MB, 86 ms |
| Failover: crash; silent owner; silent controller | 0.16 s; 1.24 s; 1.30 s | 0.42 s; 1.01 s; 1.00 s |

A run on an earlier commit gave failovers of 0.15, 1.07 and 1.13 s, and of 0.30, 1.30 and 0.99 s. Each includes one map PUT
of 50 to 500 ms, which can account for the spread. The median node's CPU falls because the same load spreads over more nodes.

Failover and an ordinary node's steady traffic are flat. Two things are not. The controller exchanges heartbeats and reports
with every node: ten times the frames and four times the CPU, at 8% of a core. And each map version goes whole to every
neighbour that has not announced it, so a death costs the controller 35 MB/s for some seconds. Sending deltas, or relaying
only on links that carry a changed shard, would remove most of that. I tried neither.

## The first million seeds

No seed broke P1 to P4. Nine failed other checks:

| Seeds | Cause | Change |
|---|---|---|
| 39417, 803401, 825068, 887537 | A node restarted behind a partition, reached nobody, took the map and marked everyone down. The healthy controller suspected nobody, so it never read the map again, and clients that had seen the newer map had no routes. | The controller always polls the map, every 2 to 4 s. The check for a quiet cluster now permits that poll, below one a second. |
| 34528 | With a 3,000-byte buffer limit, a recovery read its segments two at a time, at 500 ms each. | Stream reads may always hold 4 MiB. |
| 945402 | 530 request IDs filled a 30,000-byte memtable limit, so the owner refused writes until they expired. | The check was wrong, since P3 requires that refusal. It now waits one ID lifetime longer, only if every failure is `buffer_full` and IDs take nine tenths of the limit. Dropping checkpointed IDs early would remove the limit, and is not built. |
| 374305 | The load's retries kept the probe's account over its share of a 3,000-byte buffer, while the shard went on committing. | The same extension applies to a shard that has committed within 5 s. The probe must still succeed. |
| 245669 | Two nodes were silenced under in-sync while a map without witnesses was already on its way. The shard then had to wait. | The check was wrong. While a map PUT is unresolved, only one node is silenced. |
| 682572 | A process was admitted, declared dead, sealed and removed without seeing any of those maps. It joined again, and exited at its first flush. | A joining process that has skipped a version checks its own stream for a seal first. |

The second million, after those changes, had three failures, all of the checks:

| Seeds | Cause | Change |
|---|---|---|
| 177553, 950184 | A falsely declared owner, for which P2 is void, read in one epoch and replied in its next. The check bounded the result by the later epoch's start. | The bound is the start of that ownership. |
| 12708 | A delayed copy of a request committed 0.55 s before the final kill of all nodes, which is meant to come 5 s after the last write. | The kill waits for 5 s after the last commit. |

### Review of these changes to checks

A model that did not write them reviewed the changes above, `storage-check`'s idle wait and the black-box checker's wait for a
declaration. Each old check demanded more than the guarantees promise, and each new one is as strict as they require, with one
exception found by reading: the extension for seed 374305 counted any commit, even a read that reveals the start entry, so an owner
that served only reads at 15 s got 60 s more. It now needs a newly acknowledged write, and with that seed 374305 and seeds 1 to 1,500
pass; 87 of those still silence two nodes, although a failed map PUT suppresses that until the next map is stored.

Seeds 1 to 1,000,000 then passed, with the stricter probe, at `7c9d459`.
After one later change to admission, 937,500 of them ran again, and passed. Random faults on real processes passed for 105 minutes
at `ad6bf9b`, in six runs on nine nodes, under both policies.

Seed 186484 later failed because that extension ignored writes in the first epoch, which has no start entry. The check was corrected, and a
second reader confirmed it. The failures that the throttle fault found are in [slow links](slow-links.md).

At `1c758cf`, 8 of 100,000 seeds failed, all for lack of progress. No check was changed.

| Seeds | Cause | Change | Regression test |
|---|---|---|---|
| 3027542, 3057908, 3076222, 3086525, 3088459, 3098554 | With a node down, planned moves waited for room on members whose goal left them full. | Goals respect the bound, and moves that wait only for each other share a map. See [placement](placement.md#moves-between-full-members). | `TestShardsReturnWhileAnotherNodeIsDown` |
| 3048265 | The next owner's fill fell behind the checkpoints, and each of three warming rounds took its maximum of 23 s. | A move waits only while the fill's backlog shrinks. See [the disk cache](disk-cache.md). | `TestWarmingEndsWhenTablesGrowFasterThanFill` |
| 3057038 | A cold export loaded the metadata of a run's 16 small tables one by one, in up to 19 rounds of up to 0.5 s. By then a merge had deleted one of its tables, so it began again, and an 8 KB cache had kept nothing. | A scan fetches together the metadata of the tables that its next round can reach. That export takes 3 rounds. | `TestScanOfSmallTablesFetchesTheirMetadataTogether` |

A later change gave seed 1000000200 another path, on which it broke P5. A recovery that exceeds the memory limit is admitted alone, unless checkpoints are about to raise that limit, which was
assumed whenever the memtables were over theirs. But this node owned no shard: request IDs and the index that it had prepared for the same takeover held the 30,000 bytes, so the recovery waited
for memory that only it could free. It now waits only while an owned shard has memtables (`TestRecoveryAwaitsNoMemoryThatOnlyRequestIDsHold`).

Seeds 4,100,001 to 4,160,000 and 1,004,100,001 to 1,004,120,000 then ran, in batches at commits from `1dcc41e` to `ef40e81`. Only 1004118409 failed, like 3057038: my first fix had
joined the tables of one run, and this shard had 25 runs. The round now covers all runs, and that batch passes. The seed's exports still take up to 11 rounds, probably because its disk
cache of 50,000 bytes evicts blocks that the scan had counted as local. I did not confirm that. A read still starts again whenever a merge deletes one of its tables.

At `25bdb16`, one of seeds 5000001 to 5100000 failed, and that was a fault of the check. In 5087057 a cache file's hole hid the start of a zstd frame, whose literals
spelled the marker of an erased write. The table had only another account. A file that is a part of a stored object now counts only markers that the object has.

## Cost of a seed

The aim was a third of 85 ms, so that a million seeds would fit beside other work. It was missed. On a quiet core of an AMD EPYC a seed
takes 47 ms, and 55 to 90 ms while other programs share the caches. Four fifths of it are the nodes' own code, and no function has over 2%.
The largest parts are the JSON of reports (9 to 13%) and the compression of maps (7%), so removing both would give 1.25 times.

| Attempt | CPU for 150 seeds, against the unchanged build in the same run |
|---|---|
| `GOGC` 100, 300 and 4000 instead of 1000 | 12.4, 11.9 and 8.2 s against 8.9 (one run) |
| Profile-guided optimization, `GOEXPERIMENT=jsonv2` and `GOAMD64=v3` | 7.7 to 9.2 s against 7.7 to 9.3 |
| A fixed heap of 256 MiB | 8.4 to 9.6 s against 7.7 to 9.3 |
| The same on huge pages, on quiet cores | 6.9 to 7.6 s against 7.7 to 9.3 |
| The same on huge pages, on busy cores | 9.9 to 10.0 s against 9.3 to 10.5 |

None was kept. What helped was to make failures cheaper instead: seeds from 1,000,000,000 on take the square root of each phase's probability, and
favour slow buckets and small limits. One costs about twice as much.

A second attempt used 4,000 seeds for each build, interleaved on all 32 busy cores, once. Fewer seeds mislead, because a change of frame sizes
gives each seed another path. So do builds that share a core: those with the same binary share its cached code, and looked 6% faster.

| Change | CPU for a seed | Kept |
|---|---|---|
| None | 66.8 ms | |
| Profile-guided optimization and `GOAMD64=v3` | 65.3 | No |
| `GOEXPERIMENT=jsonv2,sizespecializedmalloc` | 62.3 | No |
| A ballast instead of `GOGC=1000`, with no stack shrinking, asynchronous preemption or `MADV_DONTNEED` | 61.3 | The ballast, which alone gained 3% on 80 seeds |
| No Huffman coding of maps under 2 KiB, and preallocated members | 61.3 | The preallocation. The second compressor gained nothing, and was removed later |
| The previous row, and reports decoded by `go-json-experiment` | 56.5 | Yes |

Huge pages were 4 to 9% slower this time. Allocation is still 18%, and no function of the project has over 4%.
