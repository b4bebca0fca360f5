# dropped-declaration-ends-node

**Found by** an independent model tester of the operator's tools.

**Symptom.** A paused node was declared dead while PUTs failed. It resumed, and `declare-dead` said that it had left the node up.
The bucket then recovered, and the node exited as dead.

**Cause.** The update with the declaration was still being retried, and the command took the state `up` as final.

**Fix.** Cancelling the update cannot help, since the bucket may apply a PUT late. Only a newer map fences it. So the controller now
declares only a member that the stored map shows as down, and a node holds its reply until the outcome is final: the map shows the process
as dead, or a read of the bucket that began after the process returned shows it as up. Otherwise the reply is `outcome_unknown` after 30 s.

The client asks further nodes while it waits. A refusal by one of them now waits for the earlier ones, and ends the retries. If an earlier
attempt has an unknown outcome, so has the call, with the refusal's text. `finalize-upgrade` thereby names the old process in that case too.

**Cost.** A declaration takes one update of the map before its reply, or two if the node was not yet marked down.

**Tests.** `TestScenarioReplyToDeclarationIsFinal` and `TestScenarioExpiredRequestsAreNeitherConfirmedNorApplied` in `internal/testing/sim`.
