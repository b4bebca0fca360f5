# A dead witness's late answer brought back writes that were reported as lost

**Found by** seed 74000275 at `9e0187ab`, in a [soak](../measurements/soaks.md#faults-of-the-product) of the simulator.

**Symptom.** An owner, a follower and the witnesses were dead, and the other follower's recovery reported a loss. That epoch never started. A witness's PUT of its answers then arrived,
and the next recovery took its entries, with no further report. The witness need not be declared dead falsely: a crash with the PUT in flight does the same.

**Cause.** A report barred a witness's fragment only if no follower's log was known. With one, the fragment always counted.

| Option | Result |
|---|---|
| Let the report bar the fragment in any case | Wrong in two ways. A follower's clean seal can arrive after the reporter's preview, and the write is then one that P1 protects. And the report may have kept the fragment's first entries, from another witness that has ended since |
| Report a second loss, with the later revision | The writes would still return |
| **End the log at the reported position, if a follower has answered** | It gives the log with which the reporter would have served |

**Fix.** `quorum.ChooseEnd` limits the end to the position of the last report. It does not if a log passes that position, since a preview was then wrong, or if the report is a promotion's.

**The fix dropped a flushed write,** as an independent model review showed in the simulator. The report came from a preview, and the owner's segment arrived after it. The follower's and the witnesses' answers were complete,
so the next recovery did not wait for the streams, saw no log pass the report, and ended there. A recovery now seals and reads the dead replicas' streams before it gives up a witness's entries for a report.
`TestScenarioLateAnswerBesideSegmentAfterPreviewKeepsWrite` failed without that.

**Cost.** Such a write is now lost, as the report says, although the bucket has it.

**What remains.** The limit applies only if the report's position and the fragment's end are in one epoch. Otherwise nothing shows that the fragment leads through that position.

**Tests.** `TestScenarioLateAnswerOfDeadWitnessUndoesNoLoss` and `TestChooseEndTakesEveryFragmentThatLinks`. `TestChooseEndStopsAtReportedLossInEarlierEpoch` is expected to fail.
