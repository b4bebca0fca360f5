# copy-nodes-keep-running

**Found by** an independent model tester of the backup tools.

**Symptom.** Nodes on a plain copy of a live bucket reached the original, which had been restarted since the copy. They kept running, and
asked the operator to declare the original's nodes dead.

**Cause.** They exited only when a member of their map refused them. The original's new processes were no members, and answered only with
their incarnations. The dialer then missed their registrations in its own bucket, and merely logged that.

**Fix.** A process that has not joined also exits if it finds, at the address of a member that is not dead, a process of its cluster
that did not start on its bucket. The dialer decides, so this works against an original of any release.

**Cost.** None.

**Test.** `TestScenarioNodeOnCopyFromBeforeRestartExits` in `internal/testing/sim`.
