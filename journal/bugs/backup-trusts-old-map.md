# A backup trusted a map that was rolled back

An independent model tester of the backup tools found `backup-trusts-old-map`. With an earlier version of `map`, a backup exited with 0 and lacked every write since the nodes' restart.

**Cause.** Only a starting node compared the map with its copies under `maps/`. The backup read the streams that the old map named.

**Fix.** `clustermap.LoadChecked` makes that comparison. `backup` uses it for each read of the source's map, and so does [`verify`](verify-misses-objects.md). The run fails
and adds no generation. It costs one LIST for each read.

**Test.** `TestBackupRefusesAMapThatIsOlderThanItsCopy`.
