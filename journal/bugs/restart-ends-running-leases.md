# A group's restart ended the leases that were still running

Found by an independent model tester of the clients.

**Symptom.** A consumer held a page at a switchover. After `group --restart` a second consumer got the same account's changes, seconds into the first one's lease of an hour.

**Cause.** The restart deleted each partition's busy mark with its cursor.

**Fix.** The marks stay until they expire. If the new shard count moves accounts between partitions, every partition gets a mark until the last lease ends.

**Rejected.** Freeing a mark when its holder's commit fails. A lease is named by a revision of the source, so that commit looks like one of a lease that ended long ago.

**Cost.** A partition with a page out at the switchover waits for the rest of its lease, 30 s by default, as after a consumer's death. A deletion still ends all leases.

**Tests.** `TestRestartKeepsRunningLeasesForAllTheirAccounts`, `TestRestartedGroupWaitsForALeaseOfTheSource`.
