# The longest retention made idle shards rewrite their manifests

Case `longest-retention-rewrites-manifests`, found by an independent model tester of the bugs that other systems have reported.

**Symptom.** With `--history-retention 2562047h`, 64 idle shards sent 230 PUTs a second.

**Cause.** The retention plus a sixteenth overflowed in nanoseconds, so history always looked overdue, and the commit then dropped nothing.

**Fix.** The sum is in microseconds.

**Cost.** None.

**Tests.** `TestLongestRetentionRewritesNoManifest`.
