# The third design review, and the manual

A model that wrote none of the code read `control/placement`, `storage/table` and `server/transport`, without their tests. Reading found no
lost write, wrong answer or panic.

| Finding | Result |
|---|---|
| A TLS connection kept the ciphertext buffer of its largest write, outside the limit on the clients' memory. By calculation, 8,000 idle clients that had each read 256 KiB at once held 2 GB | Fixed: the loop's buffer is shared, and a socket keeps only unsent bytes. The test fails without the fix. Throughput was not measured |
| Peers and clients share one epoll set, of which an iteration takes 256 events. Behind 200 ready clients a peer's frame was read in the first iteration, and behind 1,024 in the fifth | Open at the review. A larger event array would only lengthen the iteration; peers need a set of their own. No effect on a cluster was measured |
| The timeout of `epoll_wait` counts from the start of the previous iteration, so a timer on an otherwise idle loop is late by that iteration's length | Left: found by reading only |
| In placement, `isExposed` meant a shared feed. Status calls that misplaced, and a lack of witnesses exposed | Renamed |
| "Floor", "gap", "run" and "quarantine" each have two meanings, one in storage and one in replication or control | Left |
| A placement rank is up to nine unnamed penalties, whose order is the policy | Left |

A search for six identical lines found, apart from imports, one pair of test helpers. They are now in `recordtest`.

## The changes from `ca05c58` to `c65dea1`

A model that wrote none of them read the diffs of `logstream`, `control`, `recovery`, `replica`, `storage` without its verifier, `client` and `transport`.
It found no lost write, wrong read, leaked account, panic or break of format version 1. By reading only, and left:

- A damaged run of a shard without a checkpoint stops the expiry of its whole stream, and so delays the erasures of other shards. The failure is reported.
- Large replies wait for as long as small ones alone saturate a client's connection.

These tests had become weaker, and are strict again. All pass on unchanged product code.

| Test | What it had lost | Now |
|---|---|---|
| `TestFramesOfAllSizesEchoAndFreeTheirBuffers` | The order between small and large frames, which only clients give up | Also runs as a peer, byte for byte |
| `TestDamageIsReportedAndNeverSealedOver` | A flipped bit in the last header, since the flip moved into a run | `TestFlippedBitInLastHeaderFailsRead` |
| `TestFloodGetsMostOfLinkAndLeavesShortQueue` | The end of the limit after the flood | Asserted |
| `TestLoadThatFitsIsNotRefusedAndItsBacklogDrains` | The case without a backlog | `TestLoadThatFitsIsNotRefusedWhenBaseDelayRises` |
| `TestClusterServesDataSetThatWasBuiltInParts` | Reads in every phase | Asserted |

## Constants

Every constant with a number or a duration and no `iota`, outside tests and test packages. This count includes the load generator, the
stand-in and `dev`. It does not reproduce the [second review's](second-review.md#constants) 474 and 612, so all three commits were counted again.

| `4fab224` | `eeae529`, at the second review | After this review |
|---|---|---|
| 541 | 711 | 708 |

Only repeated values were removed: the attempts of a background job, the default timeout of a read, and the flush latency at which writes are
refused. These groups still compensate for each other, and each needs a change of mechanism:

| Constants | What would replace them |
|---|---|
| `memtablePercent`, `followerLogPercent`, `streamReadPercent`, `inheritancePeriod`, `backfillMarginDivisor`; and a second guard on the measured heap, with `maxLivePercent`, `heapMarginFactor` and `maxHeapMarginDivisor` | One memory budget with reservations |
| `largeFrameBytes`, `turnTimeout`, `contendedReadBytes` | Reserving a frame's memory when its header arrives |

## The manual

It had 32,000 words, and has about 19,000 in 15 pages. Most of the difference moved rather than vanished: byte layouts, tuning and the lists of
test scenarios are in each package's `doc.go`, where a change to the code meets them. The runbook stayed almost whole, because each alert links to its section.
