# Appends to a copied account sorted before its imported keys

Case `copied-account-appends-sort-first`, found by an independent model tester from other systems' reports.

**Symptom.** An account was renamed by an export and an import. Appends to it succeeded, but a reader that listed after its last key got none of them.

**Cause.** An appended key has the write's revision in its own shard's log, which was behind the old shard's. Only an equal key made an append fail.

**Fix.** An append fails with `condition_failed` if the first record from its key on has the form of an appended key of its prefix. The message says to use a new prefix.
This replaces the check for an equal key.

| Option | Why not |
|---|---|
| Continue after the prefix's last key | The key would no longer have the write's revision, and would fall back once the imported records are deleted |
| Search the whole prefix | With the prefixes `u1` and `u10`, each append would scan the other's records |

**The first form was too wide.** An independent model tester appended under `events/` and under `events/` with an ID of 16 digits. The second prefix's keys passed for the first's
with a timeline, and stopped its appends for good. The form now needs the six zeros with which every real log index begins. A put key that imitates it still stops them.
A second tester then found those zeros in round numbers, such as an hour in microseconds. A key whose last 28 digits are a whole suffix now counts as that of a longer prefix.
That misses an imported key whose timeline begins with six zeros, which one in 16 million does. The test's timeline was 7, and is now a hash like a real one.

**Wrong guess: that the row's revision tells an imitation.** A real appended key has its row's revision, and a put that imitates one has another. But so has an imported key, because an import is a put.
The two are the same request and leave the same row, and an append before either escapes a reader that lists after its last key. So the refusal is right for both. Deleting that record or using a new prefix ends it.

**Left.** A record of another form between the new key and the imported ones hides them, and so does their deletion. The manual still says to continue under a new prefix.

**Cost.** An append seeks in each run of its account where a filter sufficed. A write of 10,000 appends took 6.4 to 6.8 ms on the loop against 8.0 to 9.2, and 3.6 to 5.2 ms in its lookup against 3.0 to 3.3, in three alternating runs.

**Test.** `TestAppendFailsOnlyBeforeAppendedKeyOfItsPrefix`, `TestAppendNeverOverwritesRecord`, and the simulator's model.
