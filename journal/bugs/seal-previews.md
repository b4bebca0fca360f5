# Recovering beside the seal

## Problem

Once all replicas of a shard were dead, three PUTs ran in sequence: the deaths, the seal and the loss report. Between the last two came the GETs of the bound, the manifest and the log.
With PUTs of 2 s that [missed 15 s](slow-puts-three-restarts.md) whenever GETs were slow too, [many nodes restarted](slow-puts-majority-restarts.md), or a reboot added the 5 s of a lease.

## Options

| Option | Result |
|---|---|
| The update with the deaths authorizes the start, and the loss report follows it | Not built. The report's position orders change cursors and bars late witnesses. If the owner dies in between, its successor must find that position in the log, and checkpoints, feeds and backups must wait for it |
| The seal runs beside the update with the deaths | Not built. That update can lose to one that marks the process up again, and a sealed stream counts as proof of death |
| The death is committed at once, and the seal waits out the lease | Not built. It saves the same PUT only after a reboot, and every reader of the map takes a dead process for one without a lease |
| A forecast of the end asks for the activation, beside an unchanged recovery | Not built. An activation before the log is in memory [has missed P5](../decisions/recovered-tail.md#wrong-guesses), and one before the manifest's check hides a rolled-back map |
| **The whole recovery runs on a preview, and only its completion waits for the seals** | Chosen |

## The rule

A preview is an early listing, and a GET of each later slot until one is free. It is read only once the map shows the process as dead. The recovery treats it as a sealed stream, and likewise assumes
that a shard without a manifest has no table. It completes once each seal has taken the previewed slot, and the listing of the tables is empty. All that it has read then equals what it would have read after the seals.
On any difference or error it starts again without previews.

Only the map can have changed by then: the epoch is active, and has a loss report.

- A report never changes, and an epoch that may have lost writes starts only at the position that its report names. For another end the controller begins another epoch. The first report stays, and names a few writes as
  possibly lost that were recovered. The first draft raised the position instead. But a second attempt can also end lower, if a witness has died meanwhile, and a delayed request could then raise a report past lost writes.
- A report no longer bars a witness's fragment if some log passes it. Otherwise a wrong preview would drop a hedged write that continues the late segment.
- A clean seal that is still in flight at its process's death can leave a needless report. It could already lose its slot to the recovery's seal. The next attempt then waits for
  silent witnesses, and can start beyond the report without another one.

The controller of cluster version 4 begins no such epoch, so previews need version 5.

## Results

The least, median and longest outage in 24 seeds of the simulator, in seconds. A simulated start has one round of PUTs, and a real one two.

| Restart | Bucket | Before | After |
|---|---|---|---|
| Three replicas of six nodes | PUTs 2 s, GETs up to 0.1 s | 9.0, 9.6, 9.8 | 6.8, 7.5, 7.6 |
| The same | PUTs 2.5 s, GETs up to 0.5 s | 14.1, 14.9, 16.1 | 10.6, 11.4, 12.4 |
| The same, with new boot IDs | PUTs 2 s, GETs up to 0.5 s | 16.8, 17.4, 18.1 | 12.7, 12.9, 13.4 |
| 23 of 24 nodes | PUTs 2 s, GETs up to 0.1 s | 11.3, 13.5, 15.7 | 9.2, 13.5, 13.6 |
| All four nodes, on new addresses | Every request 0.5 s | 16.1, 16.2, 16.7 | 15.0, 15.1, 15.7 |

Three smaller changes are in those numbers:

- On a slow bucket, an update waits for a statement of death that is due before it would end. The joins had delayed the deaths by 1.4 s in the seed that was traced.
- The check of the map before a seal takes one round trip while `map` is up to three versions behind, not one. It was not measured alone.
- A dead witness's stored answers are read at once, without the backoff of the polls before its death. That took the last row's median from 15.4 to 15.1 s.

On six real processes and a busy machine, three replicas were writable again after these times, in three runs each:

| PUTs | GETs | Seconds |
|---|---|---|
| 2 s | The stand-in's default | 8.5 to 10.2 |
| 2 s | 50 to 500 ms | 9.9 to 10.2 |
| 2.5 s | The same | 12.2 to 13.5 |
| 2 s, and a build that reports a new boot ID at each start | The same | 12.5 to 14.3 |

So the store's probe keeps its two rounds. Recording it in the map would save one, but a start could then commit to a store that it has not probed.

**A collected slot.** A preview first took the slot after an old listing for free when it had been filled and collected since. It then missed a clean seal, and asked for a needless loss report.
It now reads the stream's bound beside the slots, which adds no round trip. `TestPreviewDoesNotEndAtCollectedSlot` covers that.

**Cost.** Three more GETs for each dead stream and new owner.

**Tests.** `scenario_preview_test.go` and `scenario_slowputs_test.go` in the simulator, and the fault sequence `outdatePreview`.
