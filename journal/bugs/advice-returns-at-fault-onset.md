# The advice to stop a node returned at the onset of a fault

Found by an independent model tester in a browser, and reproduced by polling the status of `qshard dev` twice a second.

**Symptom.** With PUTs of 0.5 to 5 s, `ready` returned to true within the first 13 s in three of three runs. With 30% of the PUTs failing it did so in three of three too.
[The earlier fix](status-flaps-with-bucket.md) made status steady only once the gauges had seen the fault recur, and its tests skipped the first 15 to 30 s.

**Cause.** After one slow or failed request and one good one, a node cannot tell an intermittent fault from a brief one that has ended.

| Option | Verdict |
|---|---|
| Let each gauge remember its first bad request | Three gauges would need it, and a failed probe that only lets a confirmation lapse has none |
| Delay `ready` after every fault | It slows each recovery from a plain outage, and hides the cause |
| Keep a problem of the bucket that blocks a stop listed for 15 s after it has appeared | Chosen. A longer fault clears as fast as before, and the summary says how long ago it was last seen |

An unanswered probe is held only if a view at most 2 s earlier was ready, since it is normal after a start or between sparse polls.

**Wrong guess:** that this alone would do. With constant PUTs of 2 s, which block no stop, the controller's own confirmation lapsed for an instant, and was then held.
Only the controller had waited for the next poll to send its probe. While it is polled it now probes on its ticks, like the other nodes.

**Cost.** After a fault of a few seconds, `ready` returns up to 15 s after its start. A new controller knows nothing of its predecessor's hold.
A fault so sparse that 15 s pass without a sign of it can still reverse the advice.

On real nodes the advice then reversed in none of three runs of each fault.

**Tests.** `TestScenarioAdviceNeverReturnsDuringIntermittentFault` fails 7 of its 8 cases without the hold, and passes 120 of 120 with it. The page's `browser.test.js` watches lasting failures and slow PUTs.
