# declaration-of-replaced-node-times-out

**Found by** an independent model tester of recovery.

**Symptom.** A paused node was started at another address and declared dead, and the paused process resumed a second later.
`declare-dead` exited with 1 after 20 s, with "may still take effect", instead of saying that the declaration was dropped.

**Cause.** A withdrawal was [final](dropped-declaration-ends-node.md) only once the map showed the process as up, and only a node's newest process is marked up again.

**Fix.** For a replaced process, the controller stores a new map even if nothing changes, which fences every update in flight. It replies once that map is stored,
none of its updates with a death is outstanding, and no node's report declares the process. Other nodes cannot know that, so they still give no final reply; the client asks the controller too.

**Cost.** One update of the map for such a withdrawal.

**Test.** `TestScenarioReplyToDeclarationOfReplacedProcessIsFinal` in `internal/testing/sim`.
