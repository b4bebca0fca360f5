# A store that breaks what the nodes assume

## Problem

A node probed the conditions of PUTs only at its start. Behind a new proxy that dropped them, the cluster stayed ready without any fencing, even while the store accepted
the monitor's PUTs with an impossible ETag. The probe also sent no LIST. A cluster started on a store with unordered listings, acknowledged writes, and could not read them after a restart.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Unordered listings | Refuse the store | Sorting the pages, which was the first plan. A listing is no snapshot, so the order of the scan matters too. If an object is created before one with a lower key is deleted, only a scan in key order must see one of them |
| The probe's listing | Six keys, so one unordered listing in 720 passes, and each node probes. The LIST shares the second round, and also shows a store that lists new objects late | The two keys that the probe had: one in two would pass |
| Later changes | Every listing checks its order, and an accepted PUT with the impossible ETag counts. A node that has stored anything adds one PUT that must fail every 24 s, with each condition in turn: 2.5 a second for 60 nodes, and none on an idle node | Repeating the whole probe, which takes 12 requests |
| The response | That of a lost map: refuse writes, change nothing but the node's own stream, serve reads, and name the cause. The whole probe then runs every 4 s until it passes | Exiting, or failing all PUTs. Either would strand acknowledged writes in memory |

A node whose own path to the store is at fault counts as stalled, and so loses its roles to the others.

**What remains.** No client can know that a condition was checked, unless it was meant to fail. A store that drops both conditions is unnoticed for up to
24 s of writes, and one that drops a single one for 48 s. Harm in that time also takes a race, such as that of two controllers.

**Destinations.** `backup` and `restore` at first took any store. An independent model review overlapped two backups with `--keep 1` behind a proxy that dropped the
conditions. The earlier run replaced the catalog with one whose objects the later had deleted. Both exited with 0, and nothing could be restored. Both commands now
probe their destination, after checking what it holds, so that a wrong `--to` still gets no write. Test: `TestBackupAndRestoreRefuseDestinationThatIgnoresConditions`.

**Tests.** `TestCheckRequirementsRefusesWrongListings`, `TestViolationLastsWhileStoreBreaksRequirement`, and `TestWritesAreRefusedWhileStoreIgnoresConditions` on real processes.
