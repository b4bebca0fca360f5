# An expiry ends an export that has lost its snapshot

Open. It is the rest of [expiry-ends-export-after-checkpoint](expiry-ends-export-after-checkpoint.md).

**Symptom.** If the owner fails or evicts the snapshot, and a record of the account has expired since the first page, the export ends with `unavailable`, as after any write. No answer is wrong.

**Cause.** An export continues only on an account that still has its revision.

**Option.** It could continue from the history. That needs the first page's time, and proof that no loss has replaced its revision. It was not built.

**Test.** `TestExportOutlastsExpiryAndTakeover`, which is expected to fail.
