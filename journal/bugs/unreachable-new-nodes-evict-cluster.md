# unreachable-new-nodes-evict-cluster

**Found by** an independent model tester of the operator's tools.

**Symptom.** Three new nodes with wrong credentials reached the bucket, but no member of a healthy cluster of three. They took the map
and marked every member down, and all requests failed, even after they were killed. One such node marked six members down for a second.

**Cause.** Processes that had never been members counted as supporters. And a minority acts after 3 s unless the other side has marked
it down, which no controller can do to a process that it has never heard.

**Fix.** Only members vote, and the new processes of nodes that are down or have ended. That alone would block a cold start on new
addresses, where nobody is a member. So a new process without a majority now asks through the bucket: it stores a *challenge*, a version of the
map without any change. A running controller reads the map every 2 s, and answers by renewing its registration. The process takes the map only
after 5 s without an answer or another update. As for [declarations](../decisions/automatic-declaration.md), that time counts only while its own PUTs succeed.

| Option | Verdict |
|---|---|
| The controller renews all the time | Not built: an idle cluster would pay for it |
| The challenge names the new process as the controller | Not built: each one would move the role, and disturb status |
| The controller answers with one renewal | Replaced before its first run: a second new process could take that renewal for the state before the challenge |

The first version waited 7 s, for a poll every 4 s, and began only after a renewal of its own. Seeds 3308436 and 3426627, in which all nodes
restart elsewhere, then missed P5. The controller now polls twice as often, the challenge starts at once, and a controller that is known to have
ended is not challenged. `TestScenarioColdStartWithoutMajorityTakesMapInTime` bounds both waits.

**Cost.** An idle controller reads the map twice as often. A cold start takes about 3 s longer, by calculation, unless the controller or more than half of the nodes return at their addresses or had stopped cleanly.
An unreachable node causes a map version about every 9 s, and logs a warning each time. A controller of an earlier release does not answer.

**Test.** `TestScenarioUnreachableJoinersMarkNoMemberDown` in `internal/testing/sim`. It also covers a node that restarts behind a partition.

From cluster version 5 on, [the one election](../decisions/one-election.md) replaces the challenge.
