# A mass expiry still times out a rollback

Open. An independent model tester found it. It is the rest of [mass-expiry-blocks-list](mass-expiry-blocks-list.md).

**Symptom.** After a million records have expired together, a dry run to a time before their puts gives 503 twice and succeeds after 26 s (one run, on four busy cores). Each attempt keeps its deletes. No answer is wrong.

**Cause.** A difference logs the delete of each due record that it passes. Its pages end early, but a plan joins them within one timeout, and these keys never fill it. No fix was tried.

**Test.** `TestRollbackPlanOutlastsMassExpiry`, which is expected to fail.
