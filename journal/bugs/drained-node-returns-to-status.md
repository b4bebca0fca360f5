# drained-node-returns-to-status

**Found by** an independent model tester of the operator's tools.

**Symptom.** A node that was drained after a few crashes stayed in the status for good, as `node_stopped`.

**Cause.** Only its newest process is marked as drained. That one had no log, and left the map first. An earlier process then counted as
the node's last, which the map keeps.

**Fix.** A node's newest process leaves the map only with or after the earlier ones.

**Cost.** None. A node that is already stuck in the status needs one more `drain`.

**Test.** `TestDrainedNodeLeavesMapWithItsEarlierProcesses` in `internal/control/membership`. A simulator script with one crash was tried
first, and passed without the fix.
