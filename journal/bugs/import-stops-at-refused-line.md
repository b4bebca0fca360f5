# `import --keep-going` stopped at a line that only the owner refused

Cases `import-stops-at-refused-line` and `application-cases write-long-line`, found by an independent model tester that built a service from the manual.

**Symptom.** An expiry after the year 9999, or a key that backfills reserve, ended the import, dropped the account's valid lines and named the wrong line.
`write` refused a line of over 4 MiB that `import` and HTTP accept, and printed Go's type names for bad JSON.

**Cause.** Each interface had its own copy of a rule: the import of the owner's checks, and `write` of the line limit and the decoder.

**Fix.** The import calls `record.Operation.Validate`, as the owner does. `read`, `write` and HTTP share `jsonl.Decode`, and the commands share the line limit.
`write` also stops reading once the input exceeds a write's size. There is no cost.

**Tests.** `TestParseLineMakesTheOwnersChecks` and `TestWriteNamesTheFaultOfItsInput`.
