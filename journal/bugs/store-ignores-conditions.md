# A store that begins to ignore conditions is noticed late, or never

**Found by** the design of the [probes](../decisions/store-requirements.md), which recorded it as a limit. **Open, and it has no fix.**

**Symptom.** Between two probes, a PUT whose condition is false succeeds. A stale process can then replace a seal, a manifest or a version of the map.

**Why no fix exists.** A reply of 200 is the same whether the condition held or was ignored, and an overwritten object leaves no trace. A probe before and after each PUT fails against a store
that ignores only the one in between, such as one bad server behind a balancer. A GET before the PUT fails if the writer pauses between the two. Without conditions the bucket has only
reads and writes, on which two processes cannot agree if one may stop (Loui and Abu-Amara, 1987). But a lone survivor must be able to take the map while the others are silent.
More frequent probes would shorten the 24 or 48 s for a lasting fault, and remove no case.

**Test.** `TestIgnoredConditionBetweenProbesOverwritesNothing` is expected to fail.
