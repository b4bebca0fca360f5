# An expiry ended an export that had lost its snapshot

It was the rest of [expiry-ends-export-after-checkpoint](expiry-ends-export-after-checkpoint.md), which an independent model tester found.

**Symptom.** If the owner failed or evicted the snapshot, and a record of the account had expired since the first page, the export ended with `unavailable`, as after any write. No answer was wrong.

**Cause.** An export continued only on an account that still had its revision.

**Fix.** Both clients then continue from the history, at the first page's revision. That covers clients' writes too. It needs two more facts:

- The first page's time, by which records count as expired. The snapshot's ID carries it. A page omits such a record only once its delete is logged, as a snapshot's page does.
- Proof that the revision is in this log. The owner refuses it after a loss report that ends before it, and the client compares its timeline.

| Option | Why not |
|---|---|
| Continue on the present state if only expiries have changed it | The export would be of no revision |
| A past export at the client's time | No client knows the owner's time, and a later one omits more records |
| A flag for "the revision has no expired record" instead of the time | It is false whenever over 1,000 records have expired |

**Cost.** The query is an export at the time 1 with a cursor revision, which the previous release answers with a refusal or another revision. So its owners and clients end such an export as before.
The export also ends if the history does not reach back to the account's revision, as with a retention of 0, or if a standby or an owner without a confirmed clock gave the first page.

**Tests.** `TestExportOutlastsExpiryAndTakeover`, `TestExportContinuesOnlyAtRevisionOfThisLog`, `TestExportOfChangedAccountContinuesFromHistory`, `TestExportOutlastsWriteAndEvictionOfItsSnapshot`, and `snapshot.test.ts`.
