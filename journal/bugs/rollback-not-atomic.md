# A small rollback took eight writes

Case `rollback-not-atomic`, found by an independent model tester of the change stream and rollbacks, and by one of the TypeScript client.

**Symptom.** Without a disk cache, readers saw a rollback of 900 records in part.

**Cause.** An owner that needed the bucket ended each page after 128 keys, and both clients made a write of each page. A page's 4 MiB also
count names, which a write's do not.

**Fix.** Both clients join pages until a write is full, and each page has its own timeout. They ask for short pages with a flag that older
owners ignore. Older clients now get only full pages.

A longer read makes it likelier that a checkpoint fails the condition that protects absent keys. After a read of several pages, the write is
therefore tried once more with the account's revision from the first page, which is stricter.

**Cost.** A conflicting write makes a rollback read up to 1,000 keys again, not 128. An older client must get a full page within one
timeout.

**Tests.** `TestRollbackJoinsShortPagesInOneWrite`, `TestRollbackFillsWriteWithValuesOfDeletedRecords`,
`TestDifferenceFromBucketIsOnePageForOlderClient`, and `changes.test.ts`. Two tests of a full buffer expected two writes for two records;
they now have 1,001.
