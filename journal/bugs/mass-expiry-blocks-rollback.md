# A mass expiry timed out a rollback

An independent model tester found it. It is the rest of [mass-expiry-blocks-list](mass-expiry-blocks-list.md).

**Symptom.** After a million records had expired together, a dry run over HTTP to a time before their puts gave 503 twice, and succeeded after 26 s (one run, on four busy cores). No answer was wrong.

**Cause.** A difference logs the delete of each due record that it passes. Its pages end early, and the clients give each page its own timeout. But the HTTP request had one deadline for all.

**Fix.** A page that ends among records which need no write restarts that timeout, as it does in an iteration. The rollback takes as long as before.

| Rejected | Why |
|---|---|
| Omit a due record that did not exist then, without logging its delete | The result would depend on a clock. After a rollback that has succeeded, an owner with slow clocks could show the record again |
| Write the plan at each such page | A difference that fits in one write would no longer be atomic |
| A timeout for each step | A large rollback would ignore its caller's timeout altogether |

**Cost.** The request can outlast its `timeout` for as long as the deletes progress.

**Tests.** `TestRollbackPlanOutlastsMassExpiry` in the client has the timeout, and `TestDifferenceEndsEarlyWhileManyRecordsExpire` the owner's pages. They replace a test of the owner alone,
which asked for all pages within one timeout, as only the first rejected option could give.
