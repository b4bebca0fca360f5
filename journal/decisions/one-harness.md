# One harness for real processes

## Problem

Five tools started clusters, each with its own flags, waits and calls of the stand-in: the checker, `aged`, `restarts`, `storagecheck` and a shell script. A sixth,
`promisecheck`, had a second recording, change consumer, loss policy and audit. So no check ran where another did: Porcupine never saw a power cut on separate
machines, no scenario checked the losses in the change stream, a saved recording's audit skipped that stream, and `restarts` only printed figures.

## Design

| Package | The only implementation of |
|---|---|
| `testcluster` | The cluster's flags, start and faults, and the checks of crashes and memory |
| `verdict` | Events, figures and violations |
| `checker` | The recording, the change consumers, the exemptions and the audit, for one machine or many |

A scenario grants exemptions as it injects faults. An audit derives the same exemptions from a list of faults and the recorded placement.

Rejected, without measurements:

- **Recording during benchmarks.** The flush monitor reads every segment, and the histories time out on purpose. Benchmarks check each answer, but record nothing.
- **One generator.** `qshard bench` is public and needs no built data, and the aged load needs a model of that data. Both report the same outcomes and mismatches, so either is a scenario's background.
- **Dropping the sequential clients in favour of Porcupine.** Its accounts retire after 100 operations and cover few shards at a time. Only a log on every shard shows each outage, and can be compared with a restored backup.
- **Driving remote nodes.** That needs an agent on each machine. Faults there stay outside the tool.

`record` no longer audits, since other recorders may still be writing. An audit with `--faults` reads the stream's whole history again and every background write, unless it is `--quick`.

## What the merge found

- The first test that ran Porcupine through a power cut failed in 16 of 16 runs, and the checker was wrong. To permit a loss it dropped every read that might have seen a lost write.
  Such a read can be the only evidence of the revision of a surviving write whose reply timed out, so a later condition on that revision looked impossible.
- My first fix kept every surviving record of those reads, as gets. The search then timed out in two of three runs, presumably because the reads that waited through the restart
  all overlap. It now keeps only the revisions that no write's reply showed.
- On saturated cores that test failed in 4 of 24 runs. The two histories that I traced were the checker's errors again, about failed conditions, whose replies have no revision. A rejection that was
  excluded as possibly lost had survived, and its repetition then seemed to come from nowhere. Another was really lost, and a retry with an unknown outcome then applied the write.
- The restart schedules now judge. `423436e` fails `rolling-kill` on six nodes with 1,024 shards: one node owned 2.06 times the mean.
- The proxies that cut links read each greeting, so those scenarios refuse `--tls`.

The journal's earlier commands are now `qshard-check run SCHEDULE` for `restarts`, `storage` for `storagecheck`, `throughput` for `scripts/benchmark`, `benchmark` for `aged`,
and `record` and `audit --faults` for `promisecheck`.
