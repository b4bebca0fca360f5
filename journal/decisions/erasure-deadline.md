# Slack for the erasure deadline

In both [checks on 60 machines](../measurements/promise-check.md), with `--erasure-delay 3m --checkpoint-age 90s`, one erasure of 144 was confirmed after 186 or 190 s.
The first guess was the bucket's outage, 10 s after that deletion. It was wrong: all erasures were slow. The audits kept only the slowest of each 8:

| Run | Lowest of the 18 | Median | Highest three |
|---|---|---|---|
| K | 125 s | 143 s | 168, 168, 186 s |
| L | 129 s | 141 s | 161, 167, 190 s |

## Where the time went

Only the tables followed the erasure delay. A segment has entries of all of a node's shards, so it waited for the last of their checkpoints (90 s), or for its expiry (106 s), and
then for the next trim (30 to 60 s). That is up to 166 s without a fault. The late account was thus about due for its trim when 20 nodes died, 130 s after its deletion. The logs do not show what followed. By the code,
the controller trimmed 4 dead streams at a time, each reading up to 68 manifests 4 at a time, which is about 40 s for 20 streams.

`TestErasureHasSlackUnderFaults` runs the check's schedule in the simulator, without the spike, and polls as `IsErased` does. It stands in for throttling by failing a tenth of the requests and holding
background requests for 5 s. These are the median and maximum of 144 erasures, in seconds, with `-erasure-nodes 30 -erasure-shards 2048`, which keeps the 68 shards of a node. Each row adds to the one before.

| Change | In tables | In the log | Until confirmed |
|---|---|---|---|
| None | 44, 98 | 114, 164 | 121, 171 |
| The checkpoint age is at most a third of the delay, and the trim interval an eighteenth | 44, 96 | 65, 97 | 71, 102 |
| The controller trims 8 streams at once, the least recently trimmed first, and each reads 16 manifests at once | 44, 85 | 66, 102 | 70, 107 |
| A deletion's wait counts from its commit time, not from a takeover. A confirmation reads 16 streams at once, and repeats failed requests | 44, 62 | 65, 96 | 69, 100 |

A second seed took at most 166 s before and 102 s after. The first change is nearly all of the gain. The second gained nothing here, with 10 dead streams. It stays because with 20 a round of trims
outlasts their shorter interval, and the map's first members would then take every turn.

With real processes, in the check's rehearsal on one shared machine (12 nodes, `--erasure-delay 2m --checkpoint-age 60s`), the slowest of 16 erasures took 60 s. An earlier rehearsal had taken 109 s.

## Options

| Option | Verdict |
|---|---|
| Only trim more often | by calculation still over 110 s without a fault |
| Expire a deletion's segments early, and relocate the other shards' entries | a PUT for each shard and trim, and a download of the log. Former owners and the controller would have to learn of the deletion |
| A deletion makes its node checkpoint all shards | free without deletions, but a large cluster always has one. Shards that have moved away would need a new peer frame |
| Derive the log's timing from the delay | chosen: every node knows it, so it holds through moves and deaths without a message |

## Cost

The defaults keep their timing of 10 minutes and 1 minute, and so their bill. With the check's flags, checkpoints rise from 46 to 68 a second, at two PUTs each before merges, and trims from 1.3 to 8.
A short delay now costs checkpoints even while nothing is deleted, so a node warns when it lowers the age.

## Late tables

No event follows a PUT that the bucket applies after an erasure's confirmation. Each owner now also lists a shard's tables every 6 hours. For 4,096 shards that is 490,000 LISTs a month, or $2.50, for each 1,000 tables
of a shard. One more listing after each erasure would bound nothing, since the PUT can be later still.
