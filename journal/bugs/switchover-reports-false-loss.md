# A lossless switchover gave `loss` changes

Case `lead-cases switchover-reports-false-loss`, found by an independent model review.

**Symptom.** A standby had a power cut and caught up. After a switchover its stream had every write, and `loss` changes, on which consumers start again.

**Cause.** The stream served all loss reports of the map, also those of the standby's own recoveries.

**Fix.** It omits the reports before the promotion's epoch. A standby loses its source position with the entries, and so pulls them again; if it cannot, the promotion has its own report.
No consumer can have read the lost entries, since a standby serves no changes. Removing the reports at the promotion was rejected: recoveries consult them, and it would not help a cluster that is already promoted.

**Cost.** None.

**Test.** `TestStreamOmitsLossesBeforeThePromotion`.
