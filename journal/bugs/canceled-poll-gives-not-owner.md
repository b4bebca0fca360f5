# A canceled poll for changes gave an internal code

An independent model tester saw it once: `POST /v1/changes` gave 504 `outcome_unknown` while a node stopped. It was reproduced only on scripted nodes.

**Cause.** An empty page that is canceled fails with its shards' last failure. That could be `not_owner`, which the dispatcher replaces only for
a whole reply. The gateway has no status for that code, and reported an unknown outcome.

**Fix.** The Go client replaces it with `unavailable`, as the TypeScript client already did. No cost is known.

**Test.** `TestCanceledPollGivesNoInternalCode`.
