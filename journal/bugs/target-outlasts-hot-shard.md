# A hot shard's owner stayed nearly empty after the load had moved

**Found by** the first [long run on 30 machines](../measurements/where-the-time-goes.md#ten-minutes-with-tls), with `5766b77d`.

**Symptom.** A minute of writes with Zipf 0.99 made the controller adopt a target in which four nodes owned 1, 51, 87 and 101 shards, instead of 136. That load then ended. Twelve minutes later, under another
load, the four still had those counts. The first served 460 requests a second, while others were saturated at 60,000 and refused reads.

**Cause.** The controller proposed a target only while some shard was hot, and adopted it only if it cut the busiest node's load by 15%. Without a hot shard, nothing was proposed. With one, the 7% of the
capacity that lay idle was less than 15%. So only a later hot spot or a change of the nodes undid the relief. The first guess was the [exchange with successors](../decisions/hot-nodes.md), but that does end.

| Option | Verdict |
|---|---|
| Lower the 15% | Noise in the loads would move shards, and the idle share shrinks as the cluster grows |
| Always propose, with the same rule | It leaves the 7% |
| **Also adopt a proposal under which the least used owner has a third more** | It does not depend on the cluster's size. It uses the planner's counts, in which only hot shards weigh more than 1, so it has no noise and works on an idle cluster |

**Fix.** The last option, with the same minute of persistence. A shard counts as hot down to half of the threshold for this rule, and the rule adopts no target that the other one would undo.

**Cost.** A hot spot that returns after over two minutes moves shards again. Each such move warms a cache.

**Test.** `TestRelievedOwnerRegainsShardsOnceHotShardHasCooled` in `internal/control/controller`.
