# The bucket loses a dead owner's last segment

Case `lost-last-segment`, reproduced by an independent model tester from [absent objects](../decisions/absent-objects.md).

**Symptom.** The followers still held the segment's entries and served them, but never stored them again. After a clean restart the shard gave `unavailable`, and no message named the object.

**Cause.** A process audits only its own stream. A new owner trusts the durable point of its predecessor, so up to 10 minutes passed in which nobody watched the segments that its
log depended on. The same held after a planned move: the former owner noticed damage, but checkpointed only the shards that it still owned.

**Fix.** A new owner checkpoints the entries that it inherits after 15 s (`InheritedLogDelay`), which is within the 25 s of the audit. If all holders end sooner, the recovery gives
`data_corrupt` with the key at which the stream ends, and resumes once the segment is put back.

**Cost.** One further checkpoint for each shard that changes its owner with a log. They are paced.

**Rejected.** Auditing the predecessors' streams takes four requests for each stream and node every 25 s, and finds no flipped bit, since only the writer knows the ETags.

**Limit.** No design stores a lost entry again once its last holder has ended, so a loss shortly before or after that needs the object's restoration.

**Tests.** `TestScenarioSurvivorsStoreLostLastSegmentAgain` and `TestScenarioLostLastSegmentIsNamed`.
