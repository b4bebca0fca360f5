# `rollback --all` outlasted its timeout

Case `rollback-all-ignores-timeout`, found by an independent model tester of the change stream and rollbacks.

**Symptom.** With the bucket down, `rollback --all --timeout 5s` still ran after 90 s.

**Cause.** The stall timeout was checked between pages, but an empty page waits for as long as a shard is loading or no node answers. An
empty page with `has_more` also counted as progress.

**Fix.** Each page of a catch-up has the stall timeout as its deadline, or 3 s if that is longer. Only a change of the distance to the end
is progress.

**Cost.** A load that takes longer than the timeout now ends the catch-up. `--all` reads four partitions in turn, and each may wait that
long.

**Tests.** `TestCatchUpEndsIfLoadMakesNoProgress`.
