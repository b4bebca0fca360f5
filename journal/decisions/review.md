# Design review

A model that wrote none of the code read it once, following a write and a failover: `client`, `transport`, `node`, `core`,
`peer`, `replica`, `quorum`, `logstream`, `clustermap`, `controller` and `storage`, then `httpapi`, `importer` and the bucket
packages. A [second reading](#second-reading) covered the rest.
Reading proves nothing: it found no way to lose an acknowledged write or to serve a stale read, apart from the flipped bit below.

The path of a write is direct: one encoding in the client, one copy into the log, one frame for each follower. The core does no
I/O, and the lint that enforces this now also covers `storage` and `quorum`, and forbids `math/rand`.

## Bugs

Each fix has a test. The first three rows and the clock skew were new findings; the others were known and open.

| Found | Change |
|---|---|
| The client panicked if the routes had more nodes than distinct addresses, and fewer than three of those. Every node runs a client for its HTTP API. | It bounds the slice by the number of links. |
| A query beyond the limit on held bytes was read and copied twice before it was refused. 200 pipelined reads of 512 KiB allocated 213 MB on the event loop. | The limit is checked first. The same reads allocate under 10 MB. |
| Any host that contained `.amazonaws.com` could be sent an instance role's credentials. | The suffix must match. |
| Without TLS, a flipped bit in an append that passed TCP's checksum was stored as valid. | Peer frames carry a CRC-32C. |
| One damaged segment failed every shard that shared the pass over its stream. | Only a recovery that finds an entry nowhere else fails. |
| A metrics scrape during exit returned zeros, which looks like a restart. | It returns 500. |
| A list of shards beyond the frame limit made the client close its connection and ask again. | It gets `too_large`. |

**The checksum** could go into the two messages that carry entries, or around all peer frames. A flipped index in an
acknowledgement is as harmful as a flipped value, so it covers all of them, as a wrapper in `node`; the core and the simulator are
unchanged. `BenchmarkVerifyChecksum` takes 110 to 113 ns for 1,000 bytes on an AMD EPYC virtual machine. The sender pays as
much for each follower. Its effect on a cluster's throughput was not measured.

**Damaged segments.** The first idea was to fail the shards whose extents span the segment. On a busy node that is nearly all of
them, even those with no entry in it. The last segment gives the end of each log and runs name their predecessors, so the
recovery can skip the segment and see whether its chain completes. It then also takes the entries from a follower's copy.
`TestDamageIsReportedAndNeverSealedOver` now accepts the error on the shard instead of on the pass, and still requires
`data_corrupt` with the object's key.

## S3

Compared with the source and API reference of the SDK (`service/s3` v1.116.1) and S3's guide to conditional writes. Nothing ran
against AWS.

| Assumption | Result |
|---|---|
| 412 is a failed condition, as is 404 for `If-Match`; 409 is retried | Holds. A retry after 409 gets 412 if the object changed, and reads it back. |
| 503 and `SlowDown` throttle, and the SDK does not retry | Holds, also for an error inside a 200, which the SDK turns into 500. |
| 403 needs an operator | Wrong for `RequestTimeTooSkewed`: the SDK corrects its clock for the next request even without its retryer. It is now transient and names the clock. |
| Only `IsTruncated` ends a listing | Holds. The SDK accepts an empty body as a page, and the client refuses that. |
| A batch delete can fail for some keys inside a 200 | Holds. |
| A range past the end is shortened, or gets 416 | Holds in the stand-in. A short table then fails its checksum. |
| A batch delete needs a checksum | The API reference still demands `Content-MD5`, and the SDK sends CRC-32. The SDK's choice stays; a store that insists on MD5 will not work. |

The stand-in accepts a batch delete without a checksum and a PUT without a length, and gives 409 only when told to. That is now
documented, and a test checks that the client sends both headers.

## Clean-up

- `deadcode` found nothing that tests do not reach. `storage.Scan` was reached only by one test, and moved there.
- The benchmark's progress line and three tests for a configuration's participant were duplicates. The first 40 matches of a
  duplicate search were mostly imports, constant blocks and look-alike declarations.
- Long conditions in `controller`, `replica`, `storage` and `node` have named parts.
- Figurative names (`hasNews`, `farewellTimeout`, `probationCount`, `rivalCount`, `findNewcomer`, `pursuePairs`) are technical.

## Left as it is

| What | Why |
|---|---|
| Client frames and HTTP bodies have no checksum of their own | Covering only binary writes would leave replies and HTTP open. TLS covers all of them. Documented. |
| Erasure does not purge disk caches | Former owners hold such bytes too and never hear of the deletion, and a maximum age would empty the cache twice an hour. Documented. |
| A missing segment, or a damaged last one, stops every recovery that reads the stream | It hides where the logs end, and a guess could drop flushed writes. |
| The binary builds only for Linux | The loop uses epoll. Documented. The client builds for macOS and Windows. |
| `storage` has its own test executors | `tasktest` runs each task to its end. These interleave tasks in simulated time, or run them under the race detector. The first resembles the simulator's scheduler, and could share it. |
| Two golden buckets | The one in `storage` has chosen cases, such as an account that spans tables, and needs no process. The other has every format, written by real nodes. |
| A duplicate write's reply waits outside the limit on held bytes | It takes about 100 bytes for at most 3 s. |
| Many `if` statements assign a field in their initializer | That hides side effects, but rewriting them all would touch most of the protocol for no change in behaviour. |

## Second reading

Another model that wrote none of the code read the simulator (but for its network, its scale mode and its scenario scripts), the
checker, the load generator, `security`, `placement` and `cli`. Each fix below has a test, except the last two rows.

| Found | Change |
|---|---|
| The checker counted a segment beyond a gap as flushed, although a seal would cut it off. It could miss a late flush. | A write's age ends when all earlier slots are stored too. `backlog`, `random`, `isolated-owner`, `recovery-storm` and `cache-faults` passed with that, once each on nine nodes. |
| If HTTP had never worked, its attempts would all have been unknown outcomes, and the run would have passed. | A run needs a successful write and read through each interface. |
| On a shard with a reported loss, a differing retry hid `data_corrupt`, a foreign value or a reused revision in the same history. | Errors that no loss explains come first. |
| With a token and no CA file, commands sent the token in plaintext. | They withhold it. |
| `qshard verify` without flags asked AWS for the bucket name of `qshard dev`. | `--bucket` is required. |
| `credentials --renew` with another cluster's CA, or an expired one, wrote a certificate that every peer refuses. | It fails, and changes nothing. |
| Four scripts of the simulator ignored whether they reached their situation. | They fail if not. All do reach it. |
| After an abort, the checker printed millisecond outages for steps that it had skipped. | It prints no bound then. |

**The simulator's P5 extension** (`c75f74b`) is right: a read, and a retry of a committed write, no longer extend the deadline. It had no
test, and a falsely declared owner's acknowledgement still counted. Now only the newest epoch's does, and
`TestOnlyNewWriteExtendsFailoverDeadline` covers the read and the retry. Seeds 1 to 6,000 passed with that.

**Regression scripts.** Each of the 21 public bug reports and each of the model's seven counterexamples has a test; see
[mutation testing](mutation-testing.md#public-bug-reports).

**Fuzzers.** `go test` runs only their seed inputs. Twenty seconds of real fuzzing found nothing in the three wire decoders, the two for
segments or the two for tables, and 30 s nothing in client frames. `FuzzHandlePeerFrame` found two panics within ten seconds. Each needs
a peer that sends an inconsistent frame: a log answer whose durable point is not on its log, and a write with fewer operations than
its header counts.

`placement` also planned 20,000 random histories of 12 steps, with uneven racks and feeds, hot shards and frozen ones, without a
panic, a repeated node or an unavailable one.

Left as it is: a reported loss excuses any failure of linearizability in the accounts that it may have hit, so on those only the
checks above and the background load apply. With `--allow-reported-loss` that is every account of the shard that began before the report.

## Second reading, through `98da050`

**Changed tests.**

- `RepliesWaitForUncommittedWrite` is as strict as before. A retry, a read and a failed condition were each made to skip the wait for the
  commit, and each time the matching subtest failed. A refusal cannot pass for a wait, because the second request must outlast the first.
- `SurvivorReadsOnlyEndOfDeadStreams` fails on all four seeds if `readsTails` is never set: 65 or 66 reads, against a limit of 30.
- `lossPolicy.staleService` excuses more than before, but only within the third limit of the guarantees: histories that overlap the time
  between the resumption and the exit of falsely declared replicas, on shards that waited for them and have a loss report. It excuses no
  write of the background load. As with any reported loss, it excuses a whole history, and so also an error of the new owner in it.

**Product code since `4bfab77`.** Reading found no lost data, wrong answer, panic or leak. The race detector found nothing in the tests of
`client`, `storage`, `s3store`, `bucket`, `logstream` and `e2e`. That flag does not reach the nodes that `e2e` builds, so it ran again with
`GOFLAGS=-race`. In that run `bufferpool.Put` also overwrote each buffer, to expose a use after release, as it did in a run of `storage`,
`logstream`, `s3store` and `sim`. All passed. No fault scenario of the checker ran under the race detector.

## Second reading of `7639268` and `1fc3bf6`

The simulator's P5 extension is as strict as intended: `ea544ce` had made it ignore all writes of epoch 1, which has no start entry, and
seed 186484 fails only with that condition, and passes with the one of `c75f74b` and with the new one. In `1fc3bf6`, reading found no panic,
leaked `pacedCheckpointBytes` or wrong slot, but a follower that has accepted nothing reports no gap, and so can be preferred as the successor.
A checkpoint that waited for pacing also never became urgent at 48 MiB: of four shards that each wrote 197 MiB and requested checkpoints
throughout, with up to 1 s of bucket latency each way, one got three checkpoints in 9 s and the others none.

The size trigger, the gap of a follower that has accepted nothing, and the choice between two gaps were then fixed. Paced checkpoints still have no queue.
