# Flushing through a brownout

## Problem

The [first policy](unflushed-window.md) was built for PUTs of up to 2 s, and for outages. With PUTs of 2 to 3 s, followers tripled the upload. With 3 to 6 s, it refused
85% of the writes, and a fifth of the rest still missed the 5 s. A [first redesign](#the-rejected-design-announcements-and-parallel-attempts) sent more attempts, and missed them too.

Both tried to finish a PUT within 5 s of a moment that they took as given. With PUTs of 3 s, a second PUT that starts after the first has failed is late. So either two copies are always
in flight, or the deadline rests on one request. With PUTs of up to 6 s, no number of copies is certain.

## Decision: hold the acknowledgement

The 5 s count from the acknowledgement, and the owner chooses when that is. While its PUTs and a follower's take over 2.25 s, it acknowledges a write only once the write is durable.
That meets the bound with any latency and any failures, and followers need no copy.

These are six real nodes with 64 shards and 500 writes/s of 1 KiB, on a busy machine. The checker compares each acknowledgement with the time of its segment in the bucket.
Each cell has the **writes over 5 s**, the upload over the usual one, and the refused share. The usual upload was measured over 10 s, and varies by a tenth. Holding ran twice,
with small changes, and its cells give the worst of each figure. The others ran once.

| PUTs | Writes | The fourth version | Announcements and parallel attempts | The same with a permanent spare | **Holding** |
|---|---|---|---|---|---|
| 2 to 3 s, the first 12 s | 6,000 | 0; 3.2; 0 | 0; 3.5; 0 | 0; 3.5; 0 | 0; 2.4; 0 |
| The next 48 s | 25,000 | 0; 2.8; 0 | 0; 1.5; 0 | 0; 2.0; 0 | 0; 1.0; 0 |
| Then 2% get 500, for 120 s | 62,000 | 0; 2.7; 5% | **141**; 3.0; 0.4% | 0; 2.8; 0 | 0; 1.0; 0 |
| Or 2% hang, for 120 s | 62,000 | 0; 2.9; 9% | **169**; 2.8; 0.5% | 0; 2.8; 0 | 0; 1.1; 0.07% |
| 2 to 3 s and 2% get 500, the first 15 s | 7,000 | 0; 3.1; 5% | **37**; 4.5; 3% | 0; 4.2; 2% | 0; 2.2; 0 |
| The next 105 s | 54,000 | 0; 2.7; 8% | 0; 2.8; 0 | 0; 2.8; 0 | 0; 1.0; 0.3% |
| 2 to 3 s and 2% hang, the first 15 s | 7,000 | 0; 3.1; 6% | 0; 3.2; 0.4% | 0; 3.6; 0 | 0; 2.1; 0 |
| The next 105 s | 54,000 | 0; 2.8; 7% | 0; 2.9; 0 | 0; 3.2; 0 | 0; 1.0; 0 |
| 3 to 6 s, the first 15 s | 7,500 | **634**; 2.1; 66% | **559**; 6.1; 39% | Not run | **613**; 2.7; 16% |
| The next 105 s | 54,000 | **1,705**; 0.5; 85% | **77**; 9.4; 2% | Not run | 0; 1.0; 0 |
| 0.5 to 5 s, the first 15 s | 7,500 | **14**; 2.8; 28% | **35**; 5.6; 4% | Not run | **15**; 2.4; 5% |
| The next 165 s | 85,000 | **2**; 1.7; 41% | **6**; 6.5; 0.8% | Not run | 0; 1.0; 0 |

Every late write with holding was acknowledged in the first 5 s. In the last row, the advice, the health and the first problem of status did not change, against 54 changes in the fourth version.

### What it costs

| PUTs | A write's p50 and p99 with holding | With the other designs |
|---|---|---|
| 2 s | 1.2 and 12 ms, or 9 and 261 ms with the machine overloaded | 2.5 and 18 ms |
| 2 to 3 s | **2.8 and 3.5 s** | 2 and 15 ms |
| 2 to 3 s, and 2% fail or hang | 2.9 s, and 5.5 to 6.5 s | Milliseconds, or refused |
| 3 to 6 s | 5.2 and 6.4 s | Milliseconds, or refused |

Reads are unaffected. A client whose timeout is below the latency gets `outcome_unknown` for every first attempt, and one that waits for each write makes one in 3 s. The checker's sequential clients,
with a timeout of 2 s, saw outages of up to 29 s that way. So an HTTP write now waits for 10 s by default. After an outage of under 9.4 s, writes take up to a second for the next three PUTs.

With PUTs of 2 to 3 s this is a real trade. A permanent spare also had no late write, and kept writes fast, but uploaded two to three times as much, made up to five times the PUTs, and helps only while single PUTs are in time.
The fourth version's copies do about as well there, with no further code. So `--brownout-latency` selects those for PUTs of up to 3.4 s, and the spares are deleted. Commit `7e3ce88b` has them.
One run with `--brownout-latency=3.4s` had a p99 of 6 to 9 ms, no late write and 2.8 times the upload. With 2% errors it refused 6% of the writes.

### Details

| Choice | Why |
|---|---|
| Hold until the flush, not for a computed time | By calculation, a hold that leaves time for one retry is 1.8 s with PUTs of 3 s, and ends after the flush from 4.75 s on. It would save a second, and rest on an estimate and on a single loss. It was not built |
| Reads are not held | A read that waits for its account's held write waits for the whole of an outage, and reads must outlast one. A view at the last released index would need a second version of every kind of read, and a new owner cannot know that index. So a read can show a committed write that has no deadline yet. P1 covers acknowledged writes, and that write has the same replicas |
| Each append names the first held entry | A follower that inferred the hold from its own latency would wait for an owner that had acknowledged. A lost append now causes only a copy |
| A follower must be slow too | Fast followers flush in time for one owner on a slow link, whose writes then stay fast. A paused node also starts no brownout that way |
| A PUT that a later one has overtaken starts none | It was lost. With usual PUTs of which 2% fail and 2% hang, the p99.9 of writes was 72 ms on the overloaded machine |
| A takeover's first writes are not held, unless PUTs take over 4 s | A hold would add a PUT to P5. Followers copy those writes, as in the fourth version |
| A held reply releases its grant, and is charged to the buffer | The grant bounds the queue to followers, and would throttle the shard's reads |
| An idle node in a brownout flushes empty segments | Otherwise the first writes after its end would be held |
| The limit on the unflushed age rises to 10 s only after a slow PUT has ended | An outage must still refuse writes at 4 s. A limit of 2.5 times the latency refused 0.3% of the writes in a run with errors |
| An outage of 9.4 s ends a brownout | With three more held PUTs, all shards were writable 4.3 to 4.7 s after the bucket's return, against 4.1 s without holding and 4.1 s with this rule. After one with errors it is 2.7 s, against 2 s |

**A bug that seeds found.** The flush before a stored answer took "all entries" by looking 5 s ahead, which no longer exceeded a follower's wait. Seeds 44000228 and 1044000388 stored an answer whose log was not in the bucket.

### The onset

Suppose that PUTs take 0.5 s until time 0, and 6 s afterwards. Until a PUT is overdue, that history looks like one in which the bucket stays fast, where a write must be acknowledged in 20 ms. So the write is
acknowledged in both, and in the first no PUT can store it in time. The brief also wants writes to go on with PUTs of 2 s, which look like slower ones for 2 s. So at least 2 s of writes are exposed, unless every write waits for the bucket.

Here the window is the collection of the first slow segment, up to 1 s, and then 2.25 s of that PUT's age. The last late write was acknowledged 2.6 and 2.9 s after the onset of PUTs of 3 to 6 s, against 14 s with parallel attempts.
With 0.5 to 5 s it was 2.9 and 4.8 s, since a timely PUT can overtake the first slow one. A follower without writes of its own has no PUT in flight, and adds the 3 s until its first copy.
Followers flush the exposed writes as soon as an append says that the hold has begun. That saves copies of held entries, and gives a lost PUT more time. With PUTs of 3 to 6 s it left as many late writes: 613 against 597.

**Tests.** `TestBrownoutHoldsAcknowledgementsButNoReads`, `TestFollowerLeavesOnlyHeldEntriesToOwner`, `TestScenarioBrownoutKeepsFlushDeadline`, `TestDividedFlushIsDurableInLogOrder`,
`TestScenarioAdviceIsSteadyWhilePutsCrossBothThresholds` and `qshard-check run brownout`. In every seed, an entry that its owner has called held must be stored before its acknowledgement.

### An independent test

A model that wrote none of this ran six real nodes with 24 shards and 100 writes/s, on an overloaded machine. Half of the writes were repeated under their request ID by a second client.
They were puts, adds, batches, failed conditions and account deletions. A proxy before the stand-in recorded when each request ID was stored. Each row is one run.

| Case | Result |
|---|---|
| A kill and a pause, with PUTs of 2.5 to 3 s, and of 3 to 6 s | All shards acknowledged a new write after 5.4 and 7.3 s, and after 9.3 and 12.6 s |
| The same runs, a clean stop, and drains | No write was lost, and none was late after the onset. The stops took 30 and 33 s |
| Four kills of all nodes, with PUTs of 3 s | No write was lost. The restarts took 20 to 27 s, which P5 does not cover |
| A kill of all nodes 2 to 3 s after a takeover | Writes of that takeover, which are not held, were lost as P1 permits, with loss reports |
| PUTs of 2 s; of 2.1 to 2.4 s; of 2 s again | A write's p50 was 1 ms; 2.4 s without alternation; and 1 ms after 6 s |
| An outage of 20 s, with PUTs of 3 s around it | Reads took at most 10 ms. All shards acknowledged a new write 13.5 s after its end, or after 15.2 s if an owner had died during it |
| Floods of 16 B and 32 KiB values on nodes of 128 MiB | The excess was refused, and the highest resident memory was 104 MiB |

It found three delays, all with PUTs of 3 to 6 s:

| Cause | Fix | Effect |
|---|---|---|
| Any change of members begins a new epoch on most shards, and the durable point then waits for the start entry's PUT. Writes that were stored after 5 s were acknowledged after 9.5 s, on all shards at once | A committed write is released once the owner's stream has it | In two drains and undrains, 5 of 15,000 calls took over 10 s, against 189 |
| Rollbacks and consumer groups kept the HTTP timeout of reads. A poll that timed out left its partition leased | They have that of writes | No rollback of 4 timed out, against 3. A first poll makes two writes, and 2 of 4 still did, against 4 |
| A poll waited for up to two refreshes of cursors in sequence | It waits 1 s for each | 2 s against 12 s in `TestPollDoesNotWaitForHeldRefreshes` |

With the first fix, 1 of 750 new seeds failed. In 4472244, a takeover's unheld write met a hung PUT on each of its three replicas. That is the
[open case](../measurements/soaks.md#faults-of-the-product) of seed 73002251. The seed passes without the fix, which changes the timing of replies but not which entries are held.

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
| Each flush that was briefly overdue replaced the first problem | Up to 6 s, `bucket_slow` explains it |

In 209 s under load, the advice, the health and the first problem now did not change. On an idle cluster they changed two and four times in the first 16 s of polling, until a probe
had exceeded 4.4 s, and then no more.

## The rejected design: announcements and parallel attempts

This section describes commit `7e3ce88b`. These are six real nodes with 64 shards and
2,000 writes/s of 1 KiB, for 45 s (the last row: 120 and 209 s) after the latency has lasted 15 s. The upload is the bucket's input over the offered values, and is 1.11 with usual PUTs.

| Uniform PUT latency | Upload: before; after | Refused: before; after | Oldest unflushed write on an owner: before; after |
|---|---|---|---|
| 2 to 3 s | 3.38; 1.12, 1.13 | 0; 0 | 3.6 s; 3.5 s |
| 3 to 6 s | 0.52; 10.8, 11.0 | 84%; 1.2%, 1.3% | 6.3 s; 4.8, 5.0 s |
| 0.5 to 5 s, at 500 writes/s | 1.97; 6.7 | 43%; 0.8% | 5.5 s; 5.5 s |

"Before" is one run each. The age is the highest of four samples a second in status. It leaves out followers' copies, which made some of those writes durable sooner.

The checker measures each write's age in the bucket itself, across all streams:

| PUTs | Build | Writes | p99 | p99.9 | Highest |
|---|---|---|---|---|---|
| 2 to 3 s, with a killed owner (`qshard-check run brownout`, three runs) | After | 116,000 each | 3.5 s | 3.9 s | 4.0 s |
| 3 to 6 s, for a minute from the 35th second on | Before | 27,000 | 5.7 s | 6.1 s | 6.1 s |
| | After, two runs | 125,000 each | 4.7, 4.8 s | 5.2, 5.3 s | 5.5, 5.6 s |
| The same with its onset | Before; after | 88,000; 205,000 | 5.9; 5.6 s | 6.2; 6.4 s | 6.3; 6.9 s |

So with PUTs of up to 6 s, between 0.1% and 1% of the writes still **miss the 5 s**, and more at the onset. Only refusing all writes would prevent the former.

### Followers wait for a delivered PUT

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

### Parallel attempts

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

### Slow PUTs that also fail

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
