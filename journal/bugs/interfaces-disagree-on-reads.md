# The interfaces disagree on bad reads

Found by independent model testers of the clients and of an application.

| Case | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| `atomic-reads-answer-in-part` | Over HTTP, an account's atomic reads succeeded although one was outside the token's scope | The decoder removed that read before the reads were grouped | It denies all of the account's reads, as the owner does | `TestReadOutsideScopeDeniesAllAtomicReadsOfItsAccount` |
| `application-cases ts-atomic-invalid-read` | In TypeScript, an invalid name failed all of an account's atomic reads | The client left names to the owner, which validates the whole query | The client validates each read | "expiry, atomic reads and waits" |
| `application-cases ts-reserved-account` | TypeScript listed a group's reserved account | A node refused such an account only in a write | It also does in a query, unless that is a node's own | `TestOnlyAGatewayQueriesReservedAccounts` |

**Option.** A malformed read could fail its whole account in every interface, as one sentence of the manual implied. But Go, HTTP, the command and TypeScript's own checks of a limit all failed it alone,
and Go's documentation says so. Such a read is never sent, so the others still see one revision. The manual now states that rule.

**Cost.** A node decodes the account of each query once more.
