# A client stayed on the standby that was not promoted

Found by an independent model tester of the clients.

**Symptom.** A source with two standbys was lost, and one was promoted. A third of the clients with all endpoints gave `permission_denied` after their whole timeout.

**Cause.** A client left a standby only for its source, and reached the new primary through that. With the source gone, the promoted standby counted as an unrelated cluster.

**Fix.** Clusters with the same source are related. After a refusal, both clients leave a standby for such a cluster if that is promoted. Without a refusal they stay, since their own standby may have been promoted since its welcome.

**Tests.** `TestClientLeavesAStandbyForAnotherThatIsPromoted`, `switchover.test.ts`.
