# A group's polls took unbounded memory, let cursors expire and reloaded history

Cases `group-polls-exceed-memory`, `polled-group-expires` and `lagging-group-reloads-history`, found by independent model testers.

**Symptom.** 256 idle consumers took 180 of 128 MiB. A group that was polled all the time got `cursor_expired`. A lagging group read at a tenth of the stream's rate.

**Cause.** Each poll did all of its work alone, and kept none. It started a read for every free partition, and cancelled them at the first change, before they had
refreshed their cursors. It began with a random partition, whose history displaced what the last poll had loaded. `CatchUpGroup` also read a cold partition every second.

**Fix.** A node's `Prober` runs one probe for a partition, however many polls wait for it, and at most 512 in all. A probe runs to its end. A poll that finds a page starts a sweep of the
old cursors, at most once in 10 s, or once a minute with a backlog. Polls keep to a partition with a backlog for 20 times as long as its first read took, and for at most 10 s.

**Measured.** The idle consumers took at most 92 MiB in two runs. In 20 s the lagging group got 4,000 to 4,543 changes in four runs, against 8,789 to 13,919 without a group.
That gap was not traced, and the parts of the fix were not measured apart.

**Rejected.** A limit without sharing: 256 polls of 256 partitions still make 131,000 requests a round. One cursor over all free partitions: their origins differ.

**Cost.** While one partition loads history, a lone consumer can get the others' changes 10 s later for each such partition. `CatchUpGroup` can end 30 s late on a stream that always has more.

**Tests.** `TestIdlePollsShareABoundedNumberOfReads`, `TestPollsThatAlwaysFindChangesRefreshIdlePartitions` and `TestLaggingGroupReusesLoadedHistoryAndStarvesNoPartition`.
