# After a loss, an import refilled accounts that users had deleted

Case `import-revives-deleted-account`, found by an independent model tester who followed the other testers' leads.

**Symptom.** A power cut lost an import's unflushed account deletions. Users then deleted their accounts, and an import with the same state
file wrote their records back.

**Cause.** Tables keep only the log index of an account's deletion, so the state file did too. A loss reuses indexes.

**Fix.** The state file has the deletion's whole revision. If the shard is still in that epoch, the index is unambiguous. Otherwise, and only
if the import has a write with that index, the change stream tells the epoch of the entry. Nodes need no change. Treating every deletion from
an earlier epoch as a user's was not chosen: after any failover, the import would skip the lines that follow its own deletions.
Entries of older state files have no epoch, and count only on a shard with no loss epoch.

**Cost.** One read of the stream for each such account and epoch.

**Test.** `TestBackfillTellsItsDeletionsFromOthersThatReuseTheirIndexes`.
