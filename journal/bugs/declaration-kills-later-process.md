# A retry of a declaration covered a later process

Case `declaration-kills-later-process`, found by an independent model tester of recovery.

**Symptom.** A node was killed and restarted at another address, and an operator ran `declare-dead` once. The new process paused half a second later, and was declared dead too.
When it held the last copy, 50 of 50 acknowledged writes were lost.

**Cause.** The reply takes up to 5 s, and the client asks a further node every second. The request named only the node, so each attempt selected the silent processes anew.

**Fix.** The client first sends a dry run, whose reply names the incarnations, and restricts every attempt to them. The HTTP API uses the same client.
If status still shows a silent process at its timeout, the command says that the declaration does not apply to it, and exits with 0. A failure would invite a second, false declaration.
It does so only at cluster version 4, since a node of an earlier release replies before the map has the outcome.

A client of an earlier release sends no restriction. Its request leaves out the node's newest process while an earlier one is silent, unless a further one waits to join.
Its retry after a lost reply, and a node of an earlier release, still select anew, as in those releases.

`acknowledge-losses` had the same mistake: a delayed first attempt had no time limit, and could acknowledge a later report. That attempt is now a dry run too.
A repeated drain can reach a process that started during the call. That equals one drain just before the reply, and risks no write, so it is unchanged.

**Cost.** One more round trip, and 100 ms for an acknowledgement. An earlier release's client needs two declarations if the newest process has ended too.

**Tests.** `TestScenarioRepeatedDeclarationSparesLaterProcess`, `TestScenarioUnrestrictedDeclarationSparesLaterProcess`, `TestEveryAttemptOfDeclarationNamesSameProcesses`, `TestDeclareDeadSucceedsWhileLaterProcessIsSilent`,
`TestEveryAttemptOfAcknowledgementNamesLastReport` and `TestDryRunAcknowledgesNoLoss`.
