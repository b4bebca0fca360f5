# A repeat of `declare-dead` over HTTP could declare a later process dead

Found in the survey of [repeated calls](../decisions/repeated-calls.md).

**Symptom.** An attempt that a paused node or a proxy had delayed, or the caller's repeat, applied to a process that had started since and was silent only for a moment. A false declaration can lose unflushed writes.

**Cause.** The Go client selects the processes once, with a dry run, and names them in each attempt. The HTTP API did that within one request, and gave its caller no way to name them.

| Option | Verdict |
|---|---|
| An `Idempotency-Key` in the map's log | The log lasts two minutes and needs cluster version 6, and an attempt that is refused or dropped would need an update of the map too |
| Select only processes that started before the key's timestamp | It compares the caller's clock with a node's |
| **Return the selection, and take it back** | Chosen, as for a rollback's `start`. It needs no clock and no new format |

**Fix.** Each reply has `processes`, and `?processes=` restricts the declaration to those. A request without it is a new declaration, like another run of the command.

**Test.** `TestDelayedDeclarationOfDeathSparesALaterProcess`.
