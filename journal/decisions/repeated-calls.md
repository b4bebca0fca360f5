# Repeated calls apply once, by request ID

**Problem.** A client abandons an attempt after 3 s of silence, or hedges it after 1 s. The attempt stays in the socket of the paused node, which runs it when it resumes.
Writes had request IDs for that. The other calls were only "idempotent", which says that two attempts in a row equal one. It says nothing about an attempt that follows a *later* call.

**Rule.** A call that changes state applies at most once, and never after it has succeeded. After an unanswered attempt, no error says that nothing was applied.

## The calls

| Call | Who repeats it | What keeps an old attempt from applying |
|---|---|---|
| Write, account deletion | Go, TypeScript, commands, a node for an HTTP caller | Request ID, in the shard's log |
| Backfill in Go, `import` | The client repeats single writes | The same. The plan is made in the caller's process |
| Backfill in TypeScript and HTTP | Client, proxy, caller | **Request ID**, as a write chain |
| Group: commit, deletion | Go, TypeScript, commands, proxy, caller | **Request ID**, as a write chain |
| Group: poll | The same | **Request ID** for the creation. An abandoned attempt may still take a lease, which like a lost reply only delays its partition |
| Rollback step | Go, TypeScript, commands | The request IDs of the plan, which the state carries. The start and the planning only read |
| Rollback over HTTP | Caller | `start`: whatever follows it is a conflict. The key is refused |
| Drain, undrain | Go, commands and a node for an HTTP caller hedge it; nodes repeat it in their reports | **Request ID**, in the map |
| Change of settings | The same, to the controller | The revision that the call has read. For an HTTP caller, a **request ID** in the map |
| Declaration of death | The same | It names processes, and death is final. An HTTP caller [names them too](../bugs/http-declaration-selects-anew.md), and the key is refused |
| Acknowledgement of losses | The same | It names reports, by `through`, and is final |
| Finalization, switchover, promotion, a standby's stop of its source | The same; the standby | Each is final, and happens once in a cluster or version |
| Appends to followers, a standby's pulls | Nodes | Epoch and log index |
| PUTs and their spare attempts | Nodes, backup | `If-Match`, `If-None-Match`, and an expiry |
| A client's count of failed calls | Go | It is sent again only if it certainly did not arrive |

Bold entries are new. The errors of backfills, groups and rollback steps now also depend on the earlier attempts, as the others' did (`client/attempts.go`, `attempts.ts`).

## Options

| Option | Result |
|---|---|
| Honour the client's cancellation, or send a deadline | A node can pause after its last check, and a deadline that outlasts a failover also outlasts the next call |
| A backfill's marker, named after the request | An account deletion hides the markers before it, so a put returned after a later deletion |
| Log a check first, and touch only what precedes its position | It doubles a backfill's writes, and a group's records change with each poll |
| A revision of all drains, as settings have | Concurrent drains of different nodes conflict, and the retry under a new revision can apply twice. An HTTP caller has no revision |
| **One request ID for all attempts, recorded where the change commits** | Chosen |

## Write chains

An attempt reads before it writes, so two attempts send different bytes, and a failed condition uses up an ID. All attempts therefore derive the same sequence of IDs from the request's
ID and content, and pass one only if the log has a failed condition under it. The owner's refusal of a used ID now says which outcome it had, and waits for its commit.
The usual request costs no further write. One that succeeds without a write ends its chain with a check, unless its reason is permanent, as a user's change is for a backfill.

A backfill that deletes an account record by record lists other records in each attempt. Its chain ends with a check, and it deletes only what precedes that.

## The map's log

From cluster version 6 on the map has the IDs of the last two minutes, at most 256, with 17 bytes each. The controller applies a request only if the log lacks it, and logs refusals and requests that
change nothing too. A node confirms only from the log, so an outdated map confirms nothing. The cost is one map update for a drain that changes nothing, which thus needs the bucket.

## Limits

- A node of the previous release takes no ID. After an unanswered backfill, commit or deletion on one, the client gives `outcome_unknown` instead of repeating it. Drains have the old fault until the finalization, and clients of the previous release keep it.
- Groups and TypeScript backfills now need the client's clock within 60 s, as writes do.

This page once said that a standby lacks its source's failed conditions, so that a backfill's repeat across a switchover could apply again. That was a wrong guess. A standby gets the rejections and checks of the log
with the writes. If it reads tables instead, it refuses all IDs up to their time, and a chain's IDs share one timestamp. `TestBackfillIsNotRepeatedAfterAFailedConditionAndASwitchover` has the case.
