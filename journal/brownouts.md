# Flushing through a brownout

## Problem

The [first policy](unflushed-window.md) was built for PUTs of up to 2 s, and for outages. Between those it did badly. These are six real nodes with 64 shards and
2,000 writes/s of 1 KiB, for 45 s (the last row: 120 and 209 s) after the latency has lasted 15 s. The upload is the bucket's input over the offered values, and is 1.11 with usual PUTs.

| Uniform PUT latency | Upload: before; now | Refused: before; now | Oldest unflushed write on an owner: before; now |
|---|---|---|---|
| 2 to 3 s | 3.38; 1.12, 1.13 | 0; 0 | 3.6 s; 3.5 s |
| 3 to 6 s | 0.52; 10.8, 11.0 | 84%; 1.2%, 1.3% | 6.3 s; 4.8, 5.0 s |
| 0.5 to 5 s, at 500 writes/s | 1.97; 6.7 | 43%; 0.8% | 5.5 s; 5.5 s |

"Before" is one run each. The age is the highest of four samples a second in status. It leaves out followers' copies, which made some of those writes durable sooner.

The checker measures each write's age in the bucket itself, across all streams:

| PUTs | Build | Writes | p99 | p99.9 | Highest |
|---|---|---|---|---|---|
| 2 to 3 s, with a killed owner (`qshard-check run brownout`, three runs) | Now | 116,000 each | 3.5 s | 3.9 s | 4.0 s |
| 3 to 6 s, for a minute from the 35th second on | Before | 27,000 | 5.7 s | 6.1 s | 6.1 s |
| | Now, two runs | 125,000 each | 4.7, 4.8 s | 5.2, 5.3 s | 5.5, 5.6 s |
| The same with its onset | Before; now | 88,000; 205,000 | 5.9; 5.6 s | 6.2; 6.4 s | 6.3; 6.9 s |

So with PUTs of up to 6 s, between 0.1% and 1% of the writes still **miss the 5 s**, and more at the onset. Only refusing all writes would prevent the former.

## Followers wait for a delivered PUT

With PUTs of 3 s a follower must begin at an age of 1.75 s, and no PUT of the owner can have ended by then. So no rule that waits for a result can save
a copy: either two PUTs of each entry run at once, or the deadline rests on one.

| Option | Verdict |
|---|---|
| Only one follower flushes | It doubles the upload |
| The owner announces that it has submitted the segment | An owner without a link to the bucket would announce that too |
| **It announces that the bucket's TCP has acknowledged the whole body, and those of all earlier segments** | Chosen. What remains is the store's own work |

A follower ignores the announcement unless its own PUTs take over 2.1 s too, so the first policy holds wherever two PUTs fit in sequence. It still flushes at once when it suspects the owner,
and at an age of 4 s, or 4.75 s if its own PUT could not be in time anyway. An owner stops announcing for 64 PUTs after one has missed its deadline, so a bucket that also fails requests gets the copies again.

**Cost.** In a brownout, a write misses the 5 s if the store loses a request that it has received, or abandons it because the owner dies. The stand-in completes such a request. We have not tested other stores.
No write is lost that way unless its followers die too.

## Parallel attempts

With PUTs of 3 to 6 s, 53% miss the planned 4.4 s, and a second attempt that begins later than 1.4 s never makes it. Only attempts that begin together help. The S3 client takes the
share p of its last 32 attempts that missed, and sends the k for which p^k is 0.2%, up to eight. The node then judges the latency of the whole PUT, which shows whether attempts really are independent.

| Detail | Why |
|---|---|
| Attempts that lose go on to their reply | With only the winners' latencies, p would fall to 0 and the misses would return |
| None above p = 0.84, for 10 s after a 503, or on a full link | They would add load and not meet the deadline. The node refuses writes instead |
| They begin late if the attempts that are in time are fast | A pause or a rare long PUT then causes no copy |
| Writes are refused after a missed PUT, and after two of the last four until a fast one | By the last PUT alone, a node accepted writes whenever one was lucky |
| k is computed with one more miss than was seen | With 0.5 to 5 s, 1.7% of the writes were refused without that, and 0.8% with it |
| The limit on the unflushed age is 4.75 s in a brownout | By calculation, 27% of the flushes with eight attempts pass 4 s |

**Cost.** With PUTs of 3 to 6 s, the upload is ten times the usual one, and the PUTs are 13 times as many. Four attempts would let 3.6% of the writes miss the 5 s, and eight 0.14%, by calculation.
No number of attempts gives certainty while a single PUT can take over 5 s. Writes that are accepted in a brownout's first seconds get no spare attempts.

**Wrong guesses.** The first build uploaded 25 times the load with PUTs of 3 to 6 s: one miss stopped the announcements, and the followers' copies each got eight attempts too.
Counting a PUT with spares as dependable gave 16 times. The rest came from the followers' lookahead, which took entries before their owner could have announced them.

## Slow PUTs that also fail

Found by an independent model tester, who compared each acknowledgement with the time of its segment in the bucket. A PUT of 2 to 3 s that fails after its body has arrived leaves no time for another, and the followers had waited
for it. The 64 PUTs without announcements were about the distance to the next failure. These are single runs of six nodes and 500 writes/s, for 120 or 150 s after the fault has lasted 15 s:

| 2% of the PUTs | Build | Writes over 5 s | Upload | Refused | Changes of status |
|---|---|---|---|---|---|
| Get 500 | The fourth version | 0.07% | 2.8 times | 8.5% | 74 |
| Get 500 | With announcements | 0.87% | 2.2 times | 4.5% | 61 |
| Get 500 | **And a spare attempt** | 0.37% | 1.9 times | 0.7% | 20 |
| Hang | The same | 0.42% | 1.9 times | 1.8% | 6 |

The plan of attempts had seen only the latencies of answers. Now any failed or hung request of the PUT class gives each flush a spare for the next 500 answers, if two attempts do not fit in sequence. Losses that are
rarer than that cost at most 0.07% of the flushes, by calculation. What remains is each node's first loss, unless another request has warned it: with the errors, status showed only one late flush after the first minute.
That was still worse than the fourth version, so three rules followed:

| Rule | Why |
|---|---|
| A brownout begins with spares, until its first slow sample is among the 16 oldest of the last 128. Their number follows from one assumed miss among the samples since its onset | No node has seen a loss yet. Samples from before the onset had also diluted the share of misses |
| An announcement says whether its sender has just lost a request, and the followers then count that loss too | Six nodes find a loss six times sooner. A node passes on only its own, or the warning would never expire |
| A loss gives each flush two spares, not one | Both of two attempts fail in 0.04% of the flushes. The fourth version had three PUTs of each entry |

These are the writes over 5 s of about 94,000, in 180 s from the onset on, with the same nodes and load. In brackets are the upload over the usual one, and the refused writes:

| PUTs of 2 to 3 s | The fourth version | With one spare | With the first rule, and a warning by overdue PUTs | **With all three** |
|---|---|---|---|---|
| No errors | Not run | 0 (1.03; 0) | 0 (1.28; 0) | 0 (1.27; 0) |
| 2% get 500 | 3 (2.7; 5,252) | 185 (1.9; 386) | 58 (2.0; 121) | 0 in two runs (2.9; 0) |
| 2% hang | 108 (2.7; 10,226) | 877 (1.8; 2,153) | 245 (2.1; 361) | 0 in two runs (2.8 and 2.9; 0) |
| 2% get 500 from the 60th second on | 4 (2.7; 5,761) | 331 (1.6; 489) | 199 (1.9; 276) | 85 (2.4; 198) |

The other cells are single runs. In the last row, the cluster's first loss after a clean minute **still misses the 5 s**. Only permanent spares would prevent that, at twice the upload.

**Wrong guess.** A follower can infer a loss from an announced PUT that is overdue, with no new field. But that warns only once a write is late. A loss that a spare had covered warned nobody,
so a node that had seen none of its own dropped its spares.

**The onset of PUTs of 3 to 6 s** gains little. In its first 15 s, 13 to 16% of the acknowledged writes were late in three runs, against 17% before and 32% in the fourth version. No sample can show the brownout until its first PUT has ended.

A single error that took 2 s had also counted as "requests keep failing". That now takes a second one, or 4.4 s.

## Segments that one connection cannot carry

With connections of 2 MB/s and pauses, the unflushed age was once seen at 10.7 s. With 9 MB/s of writes and a pause of 3 s every 11 s we got 18 s, and 21% of the writes were refused.
A segment had no bound on its size, and has one connection. A failure makes followers flush several owners' entries at once. That slow PUT lowers the followers' delay, so they
flush everything, and the segments grow further.

| Option | Result |
|---|---|
| Divide a flush by the speed that TCP's acknowledgements show | 11 s. The receiver's buffer takes megabytes at once, so the same connections measured from 2 to 84 MB/s |
| **Divide it by the highest size over latency of the last eight PUTs, into parts of about 2 MiB or more** | 0.1% refused. Running nodes stayed under 2.5 s in the samples that we read. A paused one showed 6.0 s, which includes its pause |

A steady load on a usual bucket is never divided, and a flush takes at most half of the free slots.

## Status

With PUTs of 0.5 to 5 s, the advice on stopping a node reversed 14 times in 120 s on an idle cluster. Under load it reversed 8 times, and the first problem changed 34 times.

| Cause | Fix |
|---|---|
| Only a return across 1.7 s counted as variation, and the peak lasted 10 s, or five probes | A rise across 4.4 s counts too. The peak lasts one to two minutes while slow answers continue, and still ends 10 s after the last |
| An overtaken probe was ignored, and the slowest are overtaken most | It raises the peak |
| A confirmation lasted for the last latency | It lasts for the peak |
| Spare attempts hide the latency that a failover's PUTs would have | A flush with spares reports the slowest recent attempt |
| Each flush that was briefly overdue replaced the first problem | Up to 6 s, `bucket_slow` explains it |

In 209 s under load, the advice, the health and the first problem now did not change. On an idle cluster they changed two and four times in the first 16 s of polling, until a probe
had exceeded 4.4 s, and then no more.

**Tests.** `TestFlushGetsParallelAttemptsOnlyIfTheyMeetItsDeadline`, `TestFlushGetsSpareAttemptIfRetryOfLostOneWouldBeLate`, `TestBrownoutBeginsWithSpareAttempts`,
`TestLossOfPeerGivesFlushSpareAttempt`, `TestFollowerLeavesDeliveredEntriesToOwner`, `TestDividedFlushIsDurableInLogOrder` and
`TestScenarioAdviceIsSteadyWhilePutsCrossBothThresholds`. The simulator models deliveries and divided flushes, but not the S3 client's attempts. An auxiliary run fails only the owner's PUTs, so that seeds catch both mutations of deliveries.
