# Independent promise check

Each check was made by a model that wrote none of the product. [Earlier checks](#earlier-checks) used a tool of their own, which is now part of `qshard-check`.

## Cluster version 5, on 60 machines

**Question:** do the promises hold on 60 separate machines with real power loss and partitions, and does an hour of the brief's load stay level?
One machine cannot answer that: it has too few cores for 60 nodes at 60,000 writes/s, no disk for the hour's 216 GB, and it loses neither packets nor unsynced files.

**An independent model review found no violation of P1 to P5, or of the promises of the new features.** It ran the brief's scenarios on `dd246352` (run O) and again on `26fe5d57` (run Q), and the hour on the former (run P).
The 20 ms were missed at the tail. In the hour, latency stayed level, but memory still rose at its end, and ten of its twelve audits were cut short in one check.

### The promises

They come from the brief, the guarantees, and the pages on the API, changes, backups and standbys. "Machines" are runs O to Q below, and "local" is the [recorder of the new features](#the-new-features-on-one-machine).

| Promise | Checked by | Result |
|---|---|---|
| P1: an acknowledged write survives while one of its replicas does, is flushed within 5 s, and then survives anything | Machines, local | Kept. Writes were lost only when all nodes lost power, within its last 5 s and under loss reports |
| P2: reads see acknowledged writes, in one order that never goes backward | Machines, local | Kept |
| P3: a write that cannot be kept is refused, and a refused one never appears | Machines, local | Kept. The isolated node gave no definite reply |
| P4: a stale owner overwrites nothing | Machines, local | Kept, as far as reading everything back shows |
| P5: a shard is writable again within 15 s | Machines, local | Kept. A restart of all nodes is exempt, and took 47 s in O and 29 s in Q |
| With PUTs of 2 s, unflushed data stays bounded | Machines | Kept: at most 12 MB on a node |
| The brief's rate: 60,000 writes/s of 1 KB, and three times that | Machines | Kept. The spike's clients shed 247 of 4.8 million writes in O, and none in Q |
| A post is saved in under 20 ms | Machines | **Missed at the tail**, as by the network alone. The hour's median is 11 ms and its p99 54 ms, against 8 and 45 |
| A node stays within `--memory-limit` | The hour | Kept: at most 10.2 of 11.8 GiB, but still rising |
| A batch is atomic, conditions hold, and a retry applies once with its first result | Machines, local | Kept, also when the retry uses another interface or follows a switchover |
| An add returns the sum and keeps its bounds. Appended keys sort in commit order, so a reader misses none | Machines, local | Kept, also across a switchover |
| An atomic read sees one revision. A wait ends only with a later one, or at its timeout | Machines, local | Kept |
| A record is absent from `expires_at` on, and never returns | Machines, local | Kept. Locally no read saw one absent early, or present over 3 ms late |
| The change stream has each stored write once and in order, and each loss report | Machines, local | Kept, live and in replays |
| A group delivers each change at least once, first in order, under one lease at a time, and no committed one again | Local | Kept |
| An export of a past time and a rollback are exact | Machines; local for exports | Kept |
| An erasure is confirmed within `--erasure-delay` | The hour | Kept: all 96 within 12 of 30 minutes. No one searched the disks for the bytes |
| A backup has a prefix of each account, with all writes acknowledged 5 s before it began | Local | Kept |
| A standby has a prefix of each account. A switchover loses nothing, and a promotion only the last writes, with loss reports | Local | Kept |

### Setup

Sixty virtual machines of 4 cores and 16 GiB are in six racks on three feeds, with 4,096 shards, TLS, tokens and default flags. The stand-in has its default latency and limits, behind a router.
Traffic crosses user-space tunnels, which take about one core of each node. The least round trip is 2 ms, processors vary, and other tenants took up to half of one machine's time.

Twelve machines each run `qshard-check record --rate 60000 --history-rate 300 --probes 8` on an empty cluster, and then `audit --segments ... --faults ...`. That is 60,000 writes/s of 1 KiB to 40 million
accounts by Zipf 0.99, with one read each, beside about 12,000 checked writes/s of the other clients. A **power cut** kills the process without closing its connections, and drops the unsynced files of its cache.

| Second | Event |
|---|---|
| 30 to 60 | PUTs take 2 s |
| 70 to 110 | The spike: `qshard bench --verify-all` adds 120,000 writes/s. The controller gets `kill -9` at 92, and restarts 15 s later |
| 135 to 161 | The 20 nodes of one feed lose all packets, and then power. They restart with what their disks kept |
| 190 to 245 | An owner is paused. From 198 the bucket allows 300 PUTs and 500 GETs a second. At 200 five nodes of five racks lose all packets and then power, and the owner resumes 2 s later. The five restart with empty disks at 226 |
| 255 to 277 | A partition into 20 nodes, one node and the other 39, all with the bucket and the clients |
| 305 | All nodes lose power under load, and restart 5 s later |

### Runs O and Q: the scenarios

**All 12 audits passed in each.** No node crashed, and no shard waited or reported a loss before the last power cut. Q had other machines, with 6 cores instead of 4 for each recorder, and 12 of 3 cores instead of 32 of one for the stand-in.
So the differences are not the product's.

| | O, `dd246352` | Q, `26fe5d57` |
|---|---|---|
| Background writes read back after the last power cut; wrong | 19,168,904; 0 | 20,257,732; 0 |
| Those lost in it, each under a report | 28,103 | 27,098 |
| Sequential writes; their longest time to a flush | 2,466,390; 3.6 s | 2,599,181; 3.3 s |
| Linearizable histories | All 18,962 | All 16,079 |
| Applied batches with adds and appends; expiring records | 170,814; 159,375 | 181,295; 168,865 |
| Changes that were the same live and in the replay | All 26.8 million | All 28.1 million |
| Definite replies of the isolated node | 0 of 169 | 0 of 201 |
| The spike's writes: median; p99, ms | 26; 87 | 18; 74, against the floor's 15; 69 |
| A uniform probe through all faults but the last: write p99; read p99, ms | 100; 95 | 77; 75 |
| From the restart of all nodes until the shards serve | 47 s | 29 s |
| Failed background writes | 1,465,540 | 393,885 |

Of the failed writes, 57,847 and 88,569 were refused as overload. The others timed out, which only the restart of all nodes took long enough for. The recorder does not say when it had each refusal.
In O that restart saturated the stand-in, whose statistics did not answer for 30 s.

The first figure below is the longest outage of any account of the background, and the second that of the read probes. The third is the longest time between two acknowledgements of a sequential client, which is 1.8 to 2.8 s
without a fault. It is an upper bound: that client pauses, fails conditions, and sends HTTP requests to dead and isolated nodes.

| Longest outage, s | O | Q |
|---|---|---|
| PUTs of 2 s | Under 1; 1.9; 3.8 | Under 1; 1.9; 3.1 |
| The controller's death at the spike | 1.7; 2.1; 3.4 | 2.3; 2.0; 2.5 |
| A feed's power cut, and its return | 1.5; 2.3; 9.6 | 1.6; 2.1; 7.4 |
| Five deaths and a stale owner, and their return | 1.5; 3.3; 6.8 | 1.9; 6.2; 8.8 |
| The partition | 3.8; 4.1; 11.2 | 3.2; 3.4; 9.9 |

**O's first audit failed, for two faults of the check.** A background without `--aged` writes to all shards, but each recorder kept only its own part's placement. So the audit permitted no loss on other shards
when all nodes lost power. `2d9c5bb2` records every shard's placement, and Q ran with it. For O's recording I let a fault of all 60 nodes cover all shards instead. And I had ended that fault at the restart,
although P5 exempts the start. It now ends when status shows the shards serving. No second model reviewed those corrections.

### Run P: an hour of steady load

`dd246352`, on O's machines and a new bucket. `qshard bench` sent 60,000 writes/s of 1 KiB with one checked read each, in twelve windows of 5 minutes. The recorders added about 5,000 writes/s and read the whole change stream.
The **floor** is a program beside the nodes that only sends a write's messages, 300 times a second and without TLS: a request, a round trip to two followers, and a reply.

| Minutes | Write p99, ms | Read p99, ms | The floor's p99, ms | Resident GiB: median; highest | Descriptors: median; highest | Tables of the median node | Objects; GB in the bucket | MB/s to the bucket | PUTs; GETs a second |
|---|---|---|---|---|---|---|---|---|---|
| 0 to 5 | 57 | 65 | 48 | 1.6; 3.2 | 429; 809 | 24 | 21,749; 31 | 115 | 95; 165 |
| 5 to 10 | 72 | 86 | 53 | 2.2; 4.3 | 649; 953 | 127 | 34,609; 63 | 165 | 102; 339 |
| 10 to 15 | 38 | 44 | 36 | 2.7; 5.9 | 772; 1,113 | 231 | 42,857; 96 | 178 | 98; 353 |
| 15 to 20 | 38 | 44 | 33 | 3.1; 6.8 | 880; 1,230 | 334 | 48,686; 127 | 188 | 99; 359 |
| 20 to 25 | 68 | 72 | 42 | 3.5; 8.3 | 911; 1,137 | 431 | 53,558; 166 | 254 | 109; 400 |
| 25 to 30 | 58 | 65 | 40 | 3.6; 7.9 | 826; 1,180 | 522 | 59,926; 216 | 273 | 107; 403 |
| 30 to 35 | 45 | 52 | 39 | 3.8; 8.0 | 767; 1,000 | 635 | 64,877; 259 | 246 | 102; 403 |
| 35 to 40 | 51 | 57 | 43 | 3.9; 8.6 | 761; 1,120 | 726 | 71,570; 300 | 231 | 100; 398 |
| 40 to 45 | 53 | 59 | 49 | 4.1; 8.9 | 875; 1,223 | 826 | 76,242; 334 | 232 | 102; 421 |
| 45 to 50 | 76 | 87 | 63 | 4.5; 9.5 | 887; 1,314 | 918 | 80,640; 370 | 243 | 94; 405 |
| 50 to 55 | 46 | 52 | 42 | 4.6; 9.9 | 919; 1,184 | 1,024 | 85,809; 410 | 237 | 98; 424 |
| 55 to 60 | 52 | 59 | 43 | 4.9; 10.2 | 917; 1,326 | 1,084 | 89,290; 446 | 253 | 104; 447 |
| The hour | 54 | 62 | 45 | | | | | | |

- **Latency, descriptors and requests to the bucket stay level.** The medians are 10.6 ms for a write, 10.9 for a read and 7.8 for the floor. The p99 follows the floor's, and includes the generators' delays, whose p99 is 12 ms.
- The clients shed 926 of 216 million writes and 214 reads as overload. No answer was wrong, no node failed over, the longest wait was 1.5 s, and no sample had an unflushed write older than 1.8 s.
- **Memory did not level off.** The median node grew by about 0.25 GiB every 5 minutes to the end, with level memtables and goroutines. I did not sample the block cache. On one machine,
  three nodes of 2 GiB under three times the rate levelled off at 1.8 GiB after 4 of 8 minutes. That suggests pools and caches that fill their budgets, but only a longer run can exclude a slow leak.
- Tables and objects grow with the data, since all keys are new and the history is kept for 72 hours. Nodes export no merge debt. Merges went on at a level rate, no job failed, and the bucket got four bytes for each one written.
- **Shards never stopped moving.** Nodes were marked degraded 174 times, which caused 22,245 planned takeovers, or six a second. So status was not ready in 15% of its samples, with no injected fault.

Then, under the same load and on 446 GB, the feed lost power, and the five deaths followed as above. The longest write took 1.6 s, and 13 of 9 million were shed. **Reads waited for up to 16.6 s,** and 228 were refused for the
bucket's rate. The read probes' waits were longest after the five nodes had returned with empty disks, while the bucket still allowed only 500 GETs a second. No promise bounds a read's wait, but the audit applies P5's 15 s to its probes, which took up to 14.5 s.

The audit ran with `--quick`. It found no violation in 7.1 million sequential writes, 7.7 million reads, 7.2 million changes and 40,803 histories. **Only 2 of the 12 audits finished their check of adds, appends and expiry.**
My timeout of 330 s ended the others in that check, with no finding but the cancellation. It compares every expiring put with every list, so its time grows with the square of the run's length.

### The new features, on one machine

A recorder and a checker that are not in the repository share only the Go client with it. A source of six nodes and a standby of five, which starts 15 s later with twice the shards, have `--checkpoint-age 20s` and 512 MiB each.
Each of 40 accounts has four writers and three readers, through Go and HTTP, and three accounts use the command line too. A write appends its ID, adds to a counter and puts a register. Half also add within bounds, or take a lock that expires.
So the final export orders all writes, and gives the only right result of each call. One attempt in ten has a timeout under 3 ms, and one result in eight is requested again through the other interface.

Meanwhile a consumer follows the stream, four share a group and abandon some leases, and backups and exports of past times run in a loop. In each cluster, one or two nodes at a time are killed, lose their disks, are paused or stop,
for 1 to 17 s. Two faults in five come with PUTs of 2 s, or with failed, lost and late requests. A run ends with a switchover during which a node of each cluster fails, a forced one with the source's bucket down, or a promotion after `kill -9` of the source.
Then the last backup is restored.

**Eleven runs of 2 to 6 minutes found no violation:** two on `dd246352`, three on `2d9c5bb2`, four on `fcbe7fbe` and two on `26fe5d57`. They had 953,897 acknowledged writes and 1,149,444 atomic reads of the primary. The machine was overloaded by other work.

| | Result |
|---|---|
| Longest time between two acknowledgements of an account | 5.0 s |
| Five switchovers and two forced ones | No write lost; at most 3.5 s without an acknowledgement |
| Four promotions | 337 to 410 writes lost in each, all from the last 1.7 s, with a loss report for each shard; at most 9.4 s without an acknowledgement |
| Oldest write that a read of the standby lacked | 9.2 s |

The checker detected all 15 faults that were planted in a record. It allows 0.35 s for the cluster's clock.

### Not checked

Forty million stored accounts (the clusters began empty), TypeScript, an upgrade, `quorum`, clock jumps, damage, declarations of death, the expiry of history and a real S3. Groups, backups and standbys ran only on one machine, on a few MB.
The hour ran once, and not on the last commit. Each schedule ran once on each commit.

## Cluster version 5, on one machine

**An independent model review of `66b4126b` found no violation.** It ran once, with a recorder and a checker that are not in the repository and share only the Go client with it.

Six nodes on three feeds had default flags, so 4,096 shards. For 5 minutes, 812 accounts on 737 shards got about 1,000 batches of 1 KB a second, through Go and through HTTP to any node.
A third were conditional, and 12 accounts had four writers each. A read followed each acknowledged write. The faults, in order:

1. `kill -9` of one node, SIGSTOP of the controller, and `kill -9` of two nodes, for 17 s each. Then two clean restarts.
2. SIGSTOP of two nodes while the bucket fails, loses and delays requests. A bucket outage of 12 s. `kill -9` of one node with PUTs of 2 s. SIGSTOP of five nodes.
3. Three restarts of all nodes with empty disks: after SIGTERM, after `kill -9` 5 s after the writers paused, and after `kill -9` under load.

| Promise | Result |
|---|---|
| P1, P4 | Of 307,176 acknowledged writes, 1,017 were lost, all in the 0.9 s before the last `kill -9` and under loss reports. The others were read back intact, and `verify` passed |
| P2, batches, conditions, retries | Kept in 404,435 reads, 98,629 applied conditional writes and 34,507 repeated attempts |
| P3 | None of 8,629 refused writes appeared. 984 writes began while one node ran, and 4,360 over 5 s into the bucket's outage; none was acknowledged during that fault |
| P5 | At most 7.1 s between two acknowledgements of an account, against 2.6 s without a fault. This includes attempts at paused nodes, and leaves out the outage, the pause of five and the restarts of all |
| The change stream | Each of the 306,413 stored writes once and in order, and all 8,192 loss reports: one for each shard after each `kill -9` of all nodes |
| The checker can fail | It detected all 14 faults that were planted in the record |

`qshard-check run recovery-storm correlated-loss backlog --tls` and `make test-upgrade` passed on the same commit.

The first of two rehearsals failed, for two faults of my tools. The checker rejected the loss reports of the idle power cut, which P1 permits. And one writer waited 15.0 s because it sent six attempts in a row
to the paused nodes; a running node answered it at once. Writers now avoid a node for 10 s after a failed attempt, and the limit is unchanged. No second model reviewed those corrections.

The recorder did not cover partitions, separate machines, the brief's rate and data size, TypeScript, erasure, rollback, backups, damage, clock jumps, declarations of death, `quorum` or a real S3. P4 shows only through its effects.
The scenarios `false-death`, `isolated-minority`, `pair-return` and `erasure-deadline` passed on `c0041db0`, ten commits earlier, and were not repeated.

## Sixty nodes, through an upgrade

**The [third](#run-m) and [fourth](#run-n) runs found no violation. The fourth followed the last fix.** The first two failed, chiefly because writes waited for over 15 s at the spike. None found a lost write outside the guarantees, or a wrong answer.

### Method

Sixty virtual machines of 4 cores are in six racks on three feeds, with 4,096 shards, TLS and tokens. Twelve more hold the stand-in, with its default latency and limits. Eighteen of 8 cores each run
`qshard-check record --aged --rate 60000 --consumers 4 --probes 8 --bridge ...` for a part of the shards, and then `audit --segments ...` without `--quick`. Traffic crosses user-space tunnels,
the least round trip is 3 ms, and some machines lose a quarter of their processor time to other tenants.

- **Data:** 600,000 aged accounts in the format of `423436e`.
- **Load:** 60,000 writes/s of about 250 B, each with two reads of the social mix, by Zipf. The hottest account has 4,100 writes and 8,200 reads a second, all from one client.
  Conflicting and sequential clients add about 13,000 writes/s through Go, TypeScript, HTTP and straight to present and former owners.
- **Flags:** `--memory-limit 7GiB --erasure-delay 3m --checkpoint-age 90s`. The last two let erasures end within the run, and make logs shorter than by default.
- **The GET limit is lifted until four racks are upgraded.** In a rehearsal `423436e` failed 6.5% of this mix's reads under the limit, before any fault. A second model checked that decision.

| Second | Event |
|---|---|
| 30 to 280 | Every 50 s the ten nodes of one rack get SIGTERM together, and start the new binary |
| 330 | `finalize-upgrade`, which rewrites all tables |
| 420 to 460 | The spike, 180,000 writes/s. The controller falls silent at 445, and restarts with an empty disk 20 s later |
| 490; 515 | PUTs take 2 s, for 20 s; the bucket answers nothing, for 15 s |
| 555 to 585 | An owner is paused. Five nodes of five racks fall silent 10 s later, with the bucket limited to 300 PUTs and 500 GETs a second. The owner resumes 2 s after that. The five restart with empty disks |
| 635 to 655 | The 20 nodes of one feed are stopped and lose all packets, are killed, and restart with empty disks |
| 715; 750; 785 | Partitions of 20 s: 20 nodes, one node and the rest, all with the bucket and the clients; two racks apart; two nodes cannot send to 20 |
| 820 | All nodes are stopped under load. They are killed, and start with empty disks, 5 s later |

The 144 accounts are deleted between seconds 230 and 620, and the stand-ins' and caches' files are searched for their markers at 810. The 144 rollbacks are spread over the whole run.

### What the audit could not see

| Promise | Now |
|---|---|
| A flush within 5 s. Only the last 5 s before the power cut were tested | `record-segments` gives each PUT's commit time, against every write of the sequential clients |
| A flushed write survives anything. Its loss was permitted within 5 s of a power cut | Checked for the same writes |
| P3. An acknowledgement without peers or bucket showed only if the write was then lost | An isolated node may give no definite reply. No write may be acknowledged 5 s into an outage of the bucket |
| The spike | `--spike-start` and `--spike-end` |
| No crash; the memory limit; erased bytes are gone | Outside the audit: exit codes, peak resident memory, and the search for markers |

`TestCheckReportsEachCorruption` has a case for each of the first three. I also reviewed three earlier corrections of the checker around lost rejections and timed-out searches.
Each applies only where a loss is both permitted and reported, and a second timeout is still a violation.

### Rehearsals

1. **One machine**, 12 nodes, 300 writes/s, no partitions. The only violations were answers of the node that the list of faults called isolated, which shows that this check can fail.
2. **Twelve machines** (`49f0690`), with 20 s for each rack and the GET limit throughout. It gave **no verdict**: my script started two nodes before the killed process had freed its port,
   so shards rightly waited for them. Calls failed under `423436e` from the start, until three racks were upgraded. The spike came 15 s after the finalization, whose rewrite saturated the three stand-ins.
   In it, about one node's share of one client's writes waited for 23 s, while two other clients' p99.9 was under 5 s.

### Run K

**On `1c758cf`, 5 of 18 audits failed. None found lost data or a wrong answer.**

1. **The hottest account's reads were locked at 40 a second**, of 8,200, at the normal load and for minutes, while its node refused nothing. That is the rate of the Go client's retry budget: each token went to
   a call that expired before its reply. 75% of that generator's reads failed. Its writes waited 15 to 20 s in 134 seconds of the run, under `423436e` and again after the bucket's outage and the first partition.
   The audit bounds no read's wait, so only the latency report and `qshard top` showed the lock.
2. **At the spike, two slow generators each starved on one node**, with 234 violations and 25,500 failed writes, also of ordinary accounts. Those nodes used half of their processors.
   The same shards' sequential clients waited under 5 s.
3. **At the spike, writes to one more busy shard waited 15 to 20 s**: 37 violations and 6,900 failed writes.
4. **One erasure of 144 was confirmed after 186 s of 180.** Its account was deleted 10 s before the bucket's outage of 15 s. The guarantee requires a working bucket, but the audit deducts nothing, and I left it so.

### Run L

The same machines and schedule, on `70c2b73`, after `64ea919` for finding 1 and `1290fab` for finding 2. **8 of 18 audits failed.**

1. **The spike was worse than in K.** Writes of six generators waited 15 to 20 s, in over 700 violations, and 86,711 failed, against 32,430. The printed violations of five generators name chiefly three nodes, with both
   pairs of K among them, so `1290fab` did not remove the cause. The sixth waited on many nodes, and was probably behind itself: the p99 of all send delays was 15 s. I suspected the credit of slow clients, but did not prove it.
2. **The hottest shard's writes waited 15 to 20 s** in 86 violations, all in the first two minutes, mostly under `423436e`. The lock at 40 reads a second is gone. But that account exceeds its node at the normal load:
   6,100 of its 8,200 reads a second were served. Its backlog fills the generator's limit of pending reads, which then fails other accounts' reads unsent.
3. **One erasure was confirmed after 190 s of 180**, again of an account that was deleted 10 s before the bucket's outage.
4. **One history is undecided.** Its search timed out. It spans the last power cut, and has 33 attempts with an unknown outcome.
5. **583,851 writes were not read back**, because the machine time ended first.
6. **The cold start took 81 s.** The stand-in's router ran out of file descriptors, while other tenants took up to half of its processor time. Nodes reported unflushed ages of up to 45 s meanwhile.
   I did not determine whether the nodes' connections caused or only prolonged that.

### Run M

The same load, schedule and limits, on `f90d76b`. **All 18 audits passed.** Nodes now lower the checkpoint age to 60 s. The [generators](../decisions/promise-check-tools.md#the-generator-fell-behind) are faster than in L,
and the busiest parts ran on the fastest load machines, so not all of the gain is the product's. No machine was replaced. The least round trip was 2 ms, and other tenants took up to 42% of a server's processor time.

1. **At the spike, one generator's writes to one node waited up to 8.4 s.** That node used half of its processors, and lost up to 18% to other tenants. The connection's round trip was over 20 ms,
   and it carried about half of its later rate with little queued in the sockets. That suggests a window of credit as the limit, which I did not prove.
2. **Shards kept moving after the cold start.** All served after 22 s, but the next 110 s of the audit brought over 2,200 new epochs, and status was mostly not ready in the 54 s that I sampled.
3. **Status reported `requests_failing` at the normal load**, for 1.8% of writes. Nearly all had an unknown outcome, probably from the checker's deliberately short timeouts.
4. The only background calls that failed were due in or after the last 5 s before the final power cut.

### Run N

The same load, schedule, limits and procedure as M, on `25bdb16`. **All 18 audits passed.** No machine was replaced, and other tenants took up to 53% of a server's processor time.
Pauses, kills and the bucket's faults came within 1 s of the schedule. Partitions were in force at most 4.2 s late, and healed at most 5.3 s late. Status showed nodes down in each.
No log counts the rollbacks. Their number follows from the recorder, which starts one with each erasure and waits for it.

1. **At the spike, the longest wait was 3.3 s for a write and 5.1 s for a read**, against 8.4 and 10.1 s in M. The 16 reads over 5 s went to one node, which lost 40% of its processor time to other tenants.
   The machines differ between runs, so this does not show that the cause in M is gone.
2. **Shards again kept moving after the cold start.** Status was ready after 21 s, but mostly not from 41 to 70 s. By the end of the audit, nodes had counted 2,578 recoveries beyond one for each shard, against 2,340 in M.
3. **Status again reported `requests_failing` at the normal load**, for 1.8% of writes.
4. One node of `423436e` took 12 s to stop for its upgrade, of which 11 s were the handover of its shards.
5. As in M, the only background calls that failed were due in or after the last 5 s before the final power cut. Status showed no loss report before that cut.

### Results

| Promise | K | L | M | N |
|---|---|---|---|---|
| P1, P4: background writes read back after the power cut; wrong | 52,909,195; 0 | 52,355,616; 0 | 52,848,942; 0 | 52,854,710; 0 |
| Those lost within the guarantee's limits, each under a report | 30,823 | 15,612 | 33,355 | 19,986 |
| P1: flush within 5 s of a working bucket, for about 6.9 million writes; highest p99 of an audit | Kept; 2.5 s | Kept; 2.5 s | Kept; 2.4 s | Kept; 2.5 s |
| P2, batches, conditions, retries: linearizable histories | All 99,250 | 99,109 of 99,110 | All 99,049 | All 99,089 |
| The same, for 4,096 sequential clients with 1.7 million writes through TypeScript | Kept | Kept | Kept | Kept |
| P3: refused writes that appeared; last acknowledgement in the bucket's outage | 0; 4.2 s | 0; 4.3 s | 0; 4.1 s | 0; 4.1 s |
| P3: definite replies of the isolated node, from 5 s after the partition's scheduled start | 0 of 341 | 0 of 283 | 0 of 265 | 0 of 231 |
| P5 after deaths and partitions | Kept, except on the hottest shard and at the spike | Kept, except at the spike | Kept | Kept |
| Changes that were the same live and in the replay | All 61.1 million | All 60.9 million | All 61.2 million | All 61.3 million |
| Erasures confirmed in time; markers left | 143 of 144; 0 | 143 of 144; 0 | All 144, within 104 s; 0 | All 144, within 102 s; 0 |
| Rollbacks | All 144 exact | All 144 exact | All 144 exact | All 144 exact |
| Failed writes in the upgrade of the first two racks; of the other four | 57,754; 0 | 34,735; 0 | 0; 0 | 0; 0 |
| Failed reads in the upgrade. The generators without a timing violation had none | 2.8 million | 1.8 million | 0 | 0 |
| Crashes; peak memory of 7 GiB | 0; 4.5 GiB | 0; 4.8 GiB | 0; 4.9 GiB | 0; 4.8 GiB |
| Cold start with empty disks, until all shards serve | 23 s | 81 s | 22 s | 20 s |
| A post in 20 ms: write median and p99 at the normal load | 12 and 38 ms | 12 and 70 ms | 12 and 41 ms | 10 and 39 ms |
| The same at the spike | 37 ms and 19.7 s | 39 ms and over 20 s | 30 and 219 ms | 27 and 176 ms |
| Failed reads at the normal load; read p99 of the generators without a timing violation | 9%; 30 ms | 4%; 43 ms | 0; 43 ms | 0; 42 ms |

The first figure below is the longest time between two acknowledgements of any shard's sequential client, which is 2.2 to 2.6 s without a fault. The second is the longest wait of a background write,
whose timeout is 20 s. Both leave out what the guarantees exempt.

| Longest outage, s | K | L | M | N |
|---|---|---|---|---|
| Upgrade of the first two racks | 3.6; 21.0 | 4.7; 20.3 | 4.0; 1.3 | 4.4; 1.0 |
| Upgrade of the other four | 4.3; 3.1 | 4.7; 4.7 | 4.2; 1.1 | 5.0; 1.1 |
| The controller's death at the spike | 4.8; 20.4 | 3.7; 20.4 | 3.4; 3.1 | 5.9; 3.3 |
| PUTs of 2 s | 2.6; 2.6 | 2.6; 2.0 | 2.6; under 1 | 2.5; under 1 |
| After the bucket's outage | 5.6; 20.0 | 5.5; 6.1 | 5.8; 6.0 | 5.6; 5.5 |
| Five deaths and a stale owner | 7.3; 20.1 | 6.8; 5.6 | 6.4; 7.7 | 6.5; 6.9 |
| A feed's power cut | 8.1; 20.0 | 8.9; 2.4 | 9.3; 1.6 | 8.8; 1.6 |
| Its return | 3.6; 20.0 | 3.5; 11.4 | 3.3; under 1 | 3.6; under 1 |
| A minority and an isolated node | 8.9; 20.5 | 9.0; 13.9 | 8.9; 7.1 | 9.7; 5.4 |
| Two racks apart | 5.4; 17.1 | 6.7; 2.7 | 6.7; under 1 | 6.7; 1.4 |
| A one-way partition | 6.4; 5.6 | 6.3; 5.5 | 7.2; 5.6 | 8.9; 6.1 |

These runs did not check values of 1 KB, 40 million accounts, the default checkpoint age and erasure delay, clients of `423436e`, a downgrade, backups, damage, clock jumps, declarations of death, `quorum`,
the expiry of history, or a real S3. P4 shows only through its effects. No check bounds a read's wait. A power cut is SIGSTOP, SIGKILL and a deleted cache.

## Earlier checks

I am a model, and wrote none of the product. I listed the promises of the brief and the documents, and checked them on separate virtual
machines with `internal/testing/promisecheck`.

**Runs D to G found no violation of P1 to P4, of P5 as the guarantees limit it, or of the change stream. Erasure, rollbacks and the restore had
[findings](#findings).** Runs [H](#run-h), [I and J](#runs-i-and-j), each after further fixes, found no violation.

| Run | Commit | Nodes | Schedule | Recorded writes | Violations |
|---|---|---|---|---|---|
| D | `f785055` | 15 of 1 GiB | Faults | 1,111,594 | 35 of 48 erasures were late; one node reached 1,035 MiB |
| E | `8b64d98` | 15 of 1 GiB, on two feeds | Faults | 1,106,757 | None |
| F | `3cde870` | 20 | The hour | 3,700,695 | None. `/readyz` passed 31.5 s after the cold start |
| G | `489150d` | 60 | Faults | 4,639,256 | No erasure of 128 was confirmed in time; the restored cluster did not become ready |
| H | `c68a2fc` | 15 | Faults | 1,132,637 | None |
| I | `794ef19` | 9 of 2 cores | Faults | 632,580 | None |
| J | `8d63aa9` | 6 of 1 core | Faults | 134,773 | None |

### Their method

Nodes have 4 cores and 68 shards each, in six racks, with TLS and tokens. The stand-in has its default latency, and limits in proportion to the nodes.
Traffic crosses user-space tunnels on the same cores, and processors differ by up to a factor of two.

- **Data and background.** The fault schedule starts with 25,000 [aged](../decisions/aged-benchmark.md) accounts a node, and `qshard bench` offers each node 1,000 writes/s of 1 KiB. Until
  the first fault that permits a wait, checked reads, `aged load` and Porcupine histories run too. The hour has 667,000 accounts a node, 94 GB, under the full aged load.
- **Recorders.** Each shard has one sequential client. A write is a batch of a unique log record and two registers, so the final
  export lists every applied write with its revision. A quarter are conditional, an eighth use HTTP, and one attempt in 16 has a timeout of 1 ms. Most unknown outcomes
  are retried, and some results are requested again later. A read follows each write. Together the recorders consume the whole change stream.
- **Audit.** Each run ends with a power cut of all nodes under load, and a start with empty caches.
- **Exemptions** follow from the injected faults and the placement before each, never from what status claims. A loss needs the death of its holders within 5 s, and a loss report.
- **Outage** is a shard's longest gap between acknowledgements. It is an upper bound: it includes the client's pauses, reads and failed conditions, and its
  2 s timeouts at dead HTTP endpoints. Without a fault it is 2.1 to 2.7 s, or 6.2 s with the hour's longer pauses. The verdict lists the requests within it.
- **Self-test.** `go test ./internal/testing/promisecheck` corrupts a correct recording in 27 ways, and each must be reported under the right promise.

```sh
promisecheck record --endpoint $NODES --partition $I --partition-count 8 --duration 586s recorded   # inject faults meanwhile
promisecheck audit --endpoint $NODES recorded audited
promisecheck audit --endpoint $RESTORED_NODES --backup-start $TIME audited restored                 # optional
promisecheck check restored faults.json --erasure-deadline 3m                                       # faults.go defines the file
```

### Schedules

[The hour](separate-machines.md#an-hour-on-aged-data) has default flags. The fault schedule takes 10 minutes, with `--erasure-delay 3m --checkpoint-age 90s --declare-dead-after 30s`.
A silent death is SIGSTOP, and after about 20 s SIGKILL and a restart. An interrupted backup, two complete ones into another store, a restore and `verify` run
beside the faults, and three further nodes serve the copy.

| Longest outage outside an exemption, s | D | E | G |
|---|---|---|---|
| Two racks cannot reach each other | 5.3 | 4.9 | 6.6 |
| Two or three nodes cannot send to 40% of the nodes | 8.8 | 8.7 | 7.2 |
| 7 of 15 or 25 of 60 nodes reach only each other, the bucket and the clients | 8.4 | 10.4 | 11.1 |
| Five nodes die and a sixth pauses for 8 s, on a throttled bucket; in E a feed dies instead | 13.9 | 9.5 | 6.8 |
| A shard's three replicas die 2 s apart | 7.2 | 7.2 | 6.1 |
| An owner and a follower die while the other pauses, with 3 to 5% each of six bucket faults | 6.4 | 7.3 | 5.3 |
| 15 nodes are killed and restarted, 3 s apart, during the rollbacks | 9.7 | 11.7 | 3.4 |
| Two replicas' clocks jump by +40 and -40 s, and the third is killed | 2.7 | 5.8 | 2.4 |
| A replica set pauses for 18 s, and is resumed as status advises | 7.2 | 5.3 | 6.1 |
| A replica set dies; from the end of `--declare-dead-after` | 12.1 | 9.4 | 8.7 |
| A replica set restarts at other addresses; the nodes that status names are declared dead | 9.6 | 5.8 | 7.3 |
| A deleted and a foreign manifest, overwritten tables and an overwritten live segment; the runbook's repair | 2.6 | 3.3 | 2.2 |
| That segment is never repaired, and its writer is killed | 2.6 | 2.6 | 2.5 |
| The bucket hangs for 12 s | 3.8 | 4.0 | 4.1 |
| A clean stop of all nodes; three start, and the rest 6 s later. Exempt until 15 s after that | 1.7 | 2.1 | 2.1 |
| PUTs take 2 s, until the power cut | 1.7 | 1.7 | 2.1 |

Over the first eight rows, the longest outage that the open-loop load saw was 5.5, 5.6 and 5.7 s.

### Promises

| Promise | Result in D to G |
|---|---|
| P1: an acknowledged write survives while one of its holders does | Kept. Writes were lost only where a whole replica set or cluster was killed, and none in a clean stop |
| P1: it is flushed within 5 s, and then survives anything | Kept: no older write was lost. The reported age passed 5 s around a hang of the bucket, and was at most 1.6 s in the hour |
| Every loss has a report | Kept. A cold start reports every shard, which proves little |
| P2: reads see acknowledged writes, in one order; revisions are not reused | Kept. Porcupine passed, and no background load got a wrong answer |
| Batches are atomic, an export is one revision, and conditions hold | Kept |
| A retry applies once, and returns its first result | Kept |
| P3: a refused write never appears | Kept |
| P4: a stale owner overwrites nothing | Kept, as far as the audit shows |
| P5: a shard is writable within 15 s | Kept, but for shards with three silent replicas or a damaged manifest. The guarantees name these, and [very hot accounts](separate-machines.md#ten-storms); the brief's P5 has no exceptions |
| The change stream has each stored write once, whole and in order, and no other | Kept, live, across the power cut, and in replays from history |
| A deleted account is invisible at once, and only its deletion stays in the history | Kept |
| Its bytes leave the bucket and the caches within `--erasure-delay` | **Missed in D**, in the log. In E and G a search for a marker, within 15 s of the deadline, found only the control accounts'. So did a later one in F |
| `IsErased` confirms that by then | At most 167 s of 180 in E, and 680 s of 1,800 in F. **Missed in D and G** |
| A rollback restores the past state, a dry run changes nothing, and a racing write stays | Kept by all 304. An interrupted rollback of 2,000 accounts was exact once resumed |
| A backup holds a prefix of each account, with all that was flushed at its start | Kept in D and E, with no loss report, an expired cursor and higher revisions. G's copy passed `verify`, but **could not be audited** |
| Damage gives no wrong answer, is named, stops no other shard, and ends with the repair | Kept. Status named the manifests and the segment within 30 s. Only `verify` found the tables, whose owner had them cached |
| A cold start in any order serves within 30 s | `/readyz` passed within 23 s in D, E and G, but **after 31.5 s in F** |
| A node stays within `--memory-limit` | **1,035 of 1,024 MiB on one node of D**, and 1,024 in E. At most 9.6 of 11.8 GiB in F |
| Brief: a post is saved in under 20 ms | **Missed at the tail** on these machines: without faults, 8.6 ms at the median and 25 ms at p99 |

### Findings

1. **Erasure from the log was late** in D: up to 238 s, with the bytes in four segments. After `ec2ee98` no search found any.
2. **A rollback stalled other reads for 10 to 20 s** in D and E, and conditional writes with them. I first blamed the bucket client's rate limit, and then the memory for reads.
   A run on one machine excluded a saturated stand-in, and showed that the stall lasted as long as the rollback. Loading commit times held a read processor across its
   GETs, which `3cde870` corrects. In G the rollback took 2 s instead of 30 to 49.
3. **`IsErased` hardly ever succeeded** in G, although the bytes were gone: 33 deletions were confirmed after 208 to 368 s, and 95 not in 445 s. By the code, a node that had ever been down
   listed its stream for each query, and answered "pending" to a third concurrent one. The client asked one node after another, and began again after any new map. `345552e` changes both.
4. **Three nodes of 4 GiB on G's restore were not ready after 140 s**, and kept marking each other down. They shared their machines with generators. In a reproduction, over 1,000 recoveries fetched from one
   peer at once, which `a2259a4` bounds. That start still took 62 s on one core for each node.
5. **`IsErased` lags after a wait.** With `--commit-policy quorum` on one machine (`8b64d98`), 3 of 32 erasures were confirmed after 194 to 204 s. Their shards had waited for 18 s, and the bytes were
   gone at 182 s. The checker found nothing else in that run; its large rollback failed explicitly, by finding 2.

One of F's six load machines was lost after about 40 minutes, with its recording, so F's verdict covers 1,136 of 1,364 shards. G was audited four minutes late, after a
clean restart on `c65dea1`, because I had put the audit of the restore first.

### Run H

Another model, which wrote parts of the product, ran the checker and the fault schedule unchanged, and wrote this section. The nodes had the default memory limit.
The partitions were smaller than D's: one node could not send to six, and five of 15 were cut off.

- The checker found no violation in 1,132,637 writes, 1,230,715 reads and 1,151,587 changes. Porcupine passed.
- The longest outage outside an exemption was 9.1 s, counted from the end of `--declare-dead-after`. The minority's was 8.3 s, and the storm's 7.4 s.
- 722 writes were lost under reports, all where a whole replica set or the whole cluster was killed.
- All 48 erasures were confirmed within 169 s of 180, and the search found only the control accounts' markers.
- The restored cluster was ready after 50 s, and passed its audit. The two cold starts took at most 20.3 s.

E had passed with 15 nodes before findings 3 and 4 were fixed, so H does not confirm those fixes. The first has a [comparison on one machine](../decisions/erasure-invariants.md#confirmation-on-60-nodes).

### Runs I and J

A third model, which wrote none of the product, ran the fault schedule for its 10 minutes, and wrote this section and the next. The checker now also requires each loss report
exactly once in the change stream. J repeats I after three more fixes, at the size that the remaining machine time allowed.

Besides names, addresses, directories and credentials, the nodes' flags were `--shards N --erasure-delay 3m --checkpoint-age 90s --declare-dead-after 30s`, and only `--shards` after the power cut.
The three restored nodes had `--memory-limit 4GiB`, and started when the load had ended.

| | I | J |
|---|---|---|
| Shards; aged accounts | 612; 225,000 | 128; 48,000 |
| Writes/s of `qshard bench` for each node | 1,000 | 150 |
| The stand-in's limits of PUTs; GETs a second | 525; 825 | 350; 550 |
| GB sent to the bucket; left in it | 21.2; 14.6 | 2.6; 1.7 |
| Compactions by the processes that ran at 510 s | 880 | 105 |

| Longest outage outside an exemption, s | I | J |
|---|---|---|
| Two racks apart; a one-way partition; four of nine or two of six cut off | 5.7; 7.0; 9.6 | 3.0; 7.4; 7.1 |
| Three or two nodes die and another pauses, on a throttled bucket | 7.2 | 6.8 |
| Three replicas die 2 s apart; an owner and a follower die while the other pauses | 9.0; 6.4 | 7.2; 5.5 |
| 15 kills and restarts, 3 s apart | 11.8 | 4.6 |
| A replica set pauses; dies; restarts at other addresses | 9.2; 9.7; 9.1 | 8.8; 8.3; 4.8 |
| Any other fault | 3.4 | 3.4 |

| Promise | Result in I (J) |
|---|---|
| P1, and its flush within 5 s | Kept. 633 (80) writes were lost under reports, all when a whole replica set or the cluster was killed. The reported age passed 4 s only around the bucket's hang and the paused replica set |
| P2, batches, conditions and retries | Kept in 687,248 (146,595) reads, 175,197 (37,855) conditional writes and 103,931 (22,140) repeated attempts. Porcupine passed, and no checked background load got a wrong answer |
| P3 | Kept by 13,652 (3,273) refused writes |
| P4 | Kept, as far as the audit shows |
| P5 | Kept as the guarantees limit it |
| The change stream | Kept by 643,170 (137,164) live changes, 50,411 (51,589) replayed ones and 750 (170) losses |
| Erasure | All 48 were confirmed within 151 (125) s of 180. The search found only the control accounts' markers; in the bucket it ran from 182 to 200 (185) s |
| Rollback | Kept by all 48, and by the interrupted one of 2,000 accounts |
| Restore | Kept. The copy passed `verify`, was ready after 14 (12) s, and passed its audit |
| Damage, and status's advice | Kept. Status named the manifests and the segment within 27 s, and only `verify` found the tables |
| Cold starts; memory | Ready within 18.5 (17.4) s; at most 3.5 (0.8) GiB on machines of 8 (4) |

**I's open-loop load did far worse than H's, and nearly missed P5.** Over the first eight faults its longest outage was 14.3 s against 4.6, and its write p99 4.9 s against 0.11. The client refused 21,421 of
2.5 million writes as overload. That outage counts from a refusal until a paced probe succeeds; the longest wait of a write was 10.5 s. J's lighter load had 5.3 s and 0.73 s, and no refusal.

I's nodes had half of H's cores, and a death took a larger share of them. The recorders' 11.8 s were two failovers in a row, at the end of the kills. Successors then owned up to 178 shards instead of 68, with 3 to 7% of their
CPU idle, and GETs were at the stand-in's limit. The minority's partition saturated two nodes too. The open-loop load keeps no time series, so I only infer that its outage had the same cause.
Without H's commit on these machines, a regression is not excluded.

Five rehearsals on one machine had at most a tenth of the background load, and no partitions or clock jumps. The second, on `6c62e5f`, found 4 of 48 erasures [confirmed late](../decisions/erasure-invariants.md#confirmation-on-60-nodes), after up to 219 s.
Their shards had changed owner every 20 s. After `02763c4` the slowest took 148 s. That is probably the cause of finding 5 too.

### The upgrade, and two further faults

These ran on one machine: six nodes with TLS and `--shards 256 --memory-limit 1GiB --processors 4 --cache-limit 200MiB --checkpoint-age 40s --erasure-delay 2m`. A Go program built against `4fab224`
ran throughout, without a restart. It sent 1,000 conditional batches a second, and compared gets, lists and exports with a model. It saw no wrong answer.

| Test | Result |
|---|---|
| Steps 1 to 4 of the changelog, from `4fab224` to `02763c4`, with 1,000 more writes/s from the old `bench` | Every node exited with 0, the new ones were ready after 11 s, and no write was lost. The old version started on step 3's copy. A new node beside old ones exited, as did an old node on the new bucket |
| The same after `kill -9` of all old nodes | Ready after 11 s. 629 of the program's writes were lost, all under reports and from the last 0.8 s |
| After either | An account that the old version had deleted was erased within 120 s, and a rollback worked. A further power cut lost only reported writes of its last second, and `verify` passed |
| One node is killed and one paused, each with a gap in its stream (`6c62e5f`) | Two deleted accounts left the segments beyond the gaps within 49 s. The resumed node stored one old segment again, as the guarantees allow; I did not wait for its deletion |
| An owner and a follower fall silent while the other pauses, and all nodes lose power 5 s later (`6c62e5f`) | In eight trials, no lost write was older than 1.1 s, so the witnessed ones had been flushed |

The packaged unit, the alerts and a proxy (steps 5 and 6) were not part of it.

### Runs A to C

Three checks of 8.5 minutes on 60 nodes (`9ec7ae0`, `475e580`, `0cc7c75`) recorded 12.8 million writes, with no violation of P1 to P5 and a longest outage of 10.7 s. They also had a false
declaration of death, a deleted map, a slow link, packet loss and a feed's death at the spike.

- Erasure from the log took up to 382 s. Each takeover restarted a shard's checkpoint age, and a dead process's stream was collected only whole.
- 5 of 384 rollbacks failed with "not serving when the rollback began". I blamed a wait of 3 s, wrongly: the cause was a change of routes during the opening.
- The checker reported false violations of order, because a lost write that is repeated under its ID applies later. It now orders replies by time; another model checked the change.

### The P5 violation

The first three checks ran for 2 to 5 minutes on empty clusters of 2-core machines. None found a violation of P1 to P4.

- `7c9d459`: 15 shards stalled for up to 17.9 s after two racks died, while status called them `serving` ([slow links](../decisions/slow-links.md)).
- `c373c5b`: the hottest shard took 20 s at the spike, and 98 shards up to 30 s after a feed's death. That check blamed, in turn, the new follower's gap, a retry storm,
  evictions, compaction and uploads. Each was an inference from logs, and none of those fixes removed the violation; see the [causes](../decisions/overload.md#causes).
- `2871f1b`: at most 7.4 s, except that up to 13% of the shards that lost an owner and a follower waited, because the survivor was marked. [Hedges](../decisions/commit-policy.md)
  replaced marks, and no such shard waited now. Writes took 14 to 21 ms at the median and 66 to 88 ms at p99.

### Not checked

The expiry of history; 40 million stored accounts; `quorum` on separate machines; copied buckets; a damaged segment of a dead process; and a real S3. The faults
that only A to C had were not repeated. The background's records and the aged data are only sampled. Each schedule ran once on each commit.
