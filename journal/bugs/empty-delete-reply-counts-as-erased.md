# A batch delete without results counted as a success

An independent model tester who followed other systems' bug reports found `empty-delete-reply-counts-as-erased`. A batch delete got 200 and only an XML declaration.
`--wait-erased` succeeded while a segment still held the value.

**Cause.** In quiet mode, success is the absence of errors, and the SDK accepts a body without a root element.

**Fix.** Deletes use verbose mode, and need a result for each key. S3 also gives one for an absent key. They now carry `Content-MD5` beside the CRC-32, since some stores refuse a batch delete without it. Both were tested against mocks, and not against S3.

**Cost.** A reply lists its up to 250 keys.

**Tests.** `TestDeleteNeedsAResultForEachKey`, `TestDeleteCarriesContentMD5`. The mock of `TestWritesCarryLengthAndChecksum` had answered a delete with an empty body, and now sends a result.
