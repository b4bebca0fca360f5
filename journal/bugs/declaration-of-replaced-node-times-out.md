# The declaration of a replaced process times out if it returns

Case `declaration-of-replaced-node-times-out`, found by an independent model tester of recovery.

**Symptom.** A paused node was started at another address and declared dead, and the paused process resumed a second later.
`declare-dead` exited with 1 after 20 s, with "may still take effect", instead of saying that the declaration was dropped.

**Cause.** A withdrawal was [final](dropped-declaration-ends-node.md) only once the map showed the process as up, and only a node's newest process is marked up again.

**Failed attempt.** In commit c0c9a822, the controller fenced the updates in flight with a new map, and replied once no report declared the process.
A node that was cut off could still hold another attempt, so [that reply was wrong](dropped-declaration-applies-later.md). The commit was undone, since a timeout is the lesser fault.

**Test.** `TestDeclarationOfReplacedProcessIsDroppedAtItsReturn` is expected to fail.

**Closed** by [one lease](../decisions/one-lease.md#a-declaration-of-a-process-that-returns), and that test passes. A return after the declaration was relayed, or after `--force`, can still end as `outcome_unknown`.
