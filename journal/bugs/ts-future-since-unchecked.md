# The TypeScript client could accept a future `since`

Found by a developer who compared the two clients. It was shown on a scripted node, not on real processes.

**Symptom.** If no shard answered the query for its history's range, as in cluster version 2, a `since` over 2 s ahead was accepted. The cursor
then skipped the writes until that time.

**Cause.** Only the answers to that query were checked. The Go client also checks the time in the first reply with changes.

**Fix.** The TypeScript client does so too. No cost is known.

**Test.** "a future since is refused even if no shard reports its history".
