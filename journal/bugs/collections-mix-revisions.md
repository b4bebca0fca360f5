# A list of collections was that of no revision

Found by an independent model tester's record checker, once in 41,861 calls at saturation.

**Symptom.** `Collections` returned the first three of an account's six collections, with no error. The call took 2.6 s, and the account was one that the load deletes.

**Cause.** Since [a slow page ends after 2 s](cold-conditions-never-finish.md), even a short list can arrive in parts, and both clients and the HTTP API joined them.
A write between two parts gave a list that the account never had. The release read up to 1,000 names at one revision, so this was a regression. With GETs of 0.5 s and a deletion after 1 s,
the tester got two of six names in each of eight calls, and all six without the deletion. The first record does not show whether it was that deletion.

**Other ways to end early.** A reading of the path found none. Every early end sets `has_more`, a cursor row repeats the query, a failed seek returns its error, and an error ends the iteration visibly.

**Fix.** The client joins parts only if the account has the same revision before and after them, and else reads the page again. The first pass has filled the owner's cache, so a later one
usually takes a single part, which needs no such check. A backfill's deletion takes the parts as they come.

**Not chosen.** A snapshot, as for an export, would need new frames, and pins memtables. Two equal passes in a row prove nothing if a write undoes another.

**Cost.** Only a page that ends early costs more: its first part again, and two reads of the revision. Names come only once their page is complete. If three passes each take several parts and meet a write,
the call gives `unavailable`. That takes a busy account whose seeks the cache does not hold.

**Tests.** `TestCollectionsInPartsAreThoseOfOneRevision`, `TestCollectionsOfBusyAccountNeedOneWholePage`, and "collections that arrive in parts are those of one revision" in TypeScript.
