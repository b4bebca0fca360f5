# Making random seeds catch the removal of a rule

## Problem

With 20 safety and liveness rules off, 1,500 seeds still passed. [Scripts catch most mutations](mutation-testing.md), but each was written for its rule, and says nothing about unknown bugs.

`mutate --seeds` runs only seeds. It builds the simulator with each mutation, and compares each seed's outcome and trace hash with those of the unchanged code. A survivor that changes no
seed lacks a fault. One that changes many lacks a check, or another rule covers for it. At first, 250 seeds caught 90 of the 157 mutations of simulated code, of both classes.

## What helped

The counts are the seeds until the first failure. Each of these had survived at least 250.

| Change | Examples |
|---|---|
| **Invariants** for each step of the safety argument. A wrong answer needs several more faults after a broken rule; the step fails at once | `read_without_seal` 1, `supersede_on_commit` 1, `rule_02_base_from_one_follower` 3, `rule_10_answer_omits_runs` 3 |
| Checks of P3's refusals, and of a read from its client's side | `append_without_reachable_follower` 4, `no_buffer_limit` 16, `shared_read_takes_earlier_reply` 33 |
| The lease's argument, from the true times at which processes adopted maps | `lease_never_expires` 13, `minority_declares_dead` 113 |
| **Epochs that the controller would not choose.** Its policy prefers the replica with the whole log, which hides most recoveries | `rule_09_owner_continues_across_other_epoch` 16 |
| **Lasting conditions**, such as a partial network for each epoch. The cluster repairs an independent fault within a second | `follower_ignores_predecessor_epoch` 260, `delete_table_of_unknown_swap` 297 |
| Every fifth seed has one busy shard whose replicas keep ending | `rule_14_loss_ignores_stored_answers` 91, `rule_08_fall_back_to_lower_end` 424 |
| A start on a copy. The checkers follow one history, so a second run of the seed provides the discarded one | `accept-cursor-without-generation` 274 |

The changes were measured together, so the table names the one that the failure's message points to. Invariants gave most of the gain, and cost little time. Their price is that they restate the
protocol: a change to a rule must change its invariant.

## Result

Seeds caught 154 of the 210 safety mutations of simulated code. That is the union of runs with 250 to 1,000 seeds while the code was changing, and not one run. `survivors.go` names the other 56, by cause.
Two of them were caught once, after 458 and 514 seeds, and then missed. 17 are rules of erasure. Most of those change many seeds without a failure, probably because its waits overlap and cover for each other.

The new seeds found six bugs: [a dead follower counted as reachable](dead-follower-counts-as-reachable.md), [a brief ownership delayed a flush](brief-ownership-delays-flush.md),
[timelines that did not rise](unplaced-timelines-do-not-rise.md), an owner of cluster version 4 that kept its shards without a permit for PUTs, a survivor that skipped its check of a rolled-back map
after adopting one later version, and a foreign root of the map that was reported as a wrong shard count.

## Wrong guesses

Most first failures of an invariant were its own errors:

- A checkpoint can end at an inherited entry, which only a later epoch's start has committed.
- The checker may first see a start entry seconds later, in a late segment. It must keep every answer until then.
- Entries that a loss report names can return from a learner's log after a second loss. Only a witness is barred from bringing them back.
- With a duplicated address, the earlier process also displaces the later one.

Withholding PUTs throughout an erasure, and not only before it, caught none of seven further mutations in 300 seeds.
