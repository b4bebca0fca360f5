# A resumed backfill skips an account

Case `resumed-import-skips-account`, found by an independent model tester of the clients.

**Symptom.** `import --keep-changes-since --state-file` got SIGKILL while it deleted accounts that later lines write again. The
second run skipped all of those lines, 2,700 of 300,000, and exited with 0. With SIGINT none was missing.

**Cause.** A backfill records a write only after its reply. `hasForeignDeletion` then takes the unrecorded deletion for a user's, which covers every line of the account.

**Open.** No fix has been tried.
