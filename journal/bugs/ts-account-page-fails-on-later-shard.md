# In TypeScript, a page of accounts failed on a shard beyond it

A lead of an independent model tester.

**Symptom.** `listAccounts` gave `data_corrupt` for a page that intact shards filled. Go returned the page.

**Cause.** It queries a window of shards at once, and `Promise.all` failed with any of them.

**Fix.** As in Go, it takes the results in order, and stops when the page is full.

**Cost.** An error waits for the other queries of its window.

**Test.** "a page of accounts ignores a corrupt shard beyond it" in `iteration.test.ts`.
