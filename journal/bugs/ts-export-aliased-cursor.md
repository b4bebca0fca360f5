# Modifying an exported record ended a TypeScript export

Case `ts-export-aliased-cursor`, found by an independent model tester of the TypeScript client and security.

**Symptom.** An application that assigned to `key` or `collection` of the records got only the first page, and no error.

**Cause.** A page's continuation was its last row itself, and was read after the application had had that row.

**Fix.** The continuation is a copy, at the cost of one object for each page. `followChanges` had the same mistake with a page's `cursor`,
and now reads it before it yields the page.

**Test.** "an export is whole although the application modifies its records", in `cluster.test.ts`.
