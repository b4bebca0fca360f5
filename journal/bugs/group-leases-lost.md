# Leases ended too early, had no holder, or committed another group

Three finds in a brownout, and the cases `slow-group-consumers-never-commit`, `lease-commits-other-group` and `catch-up-group-overflow`, all by independent model testers.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With PUTs of 3 to 6 s, 19 of 20 immediate commits of a 3 s lease failed | The lease ran from its write, and the poll waited for the held acknowledgement | The busy mark has a random value, and the poll reads the outcome every 100 ms. A lease need not be durable, since its loss only fails its commit | `TestLeaseDoesNotWaitForHeldReplies` |
| Partitions stayed leased to no one, for up to an hour | The poll's deadline passed during that wait | The same. After a failure the node settles the write, and removes its mark | `TestFailedPollLeavesNoLease` |
| Two slow consumers took one page from each other without end | They dropped the failed commit, and asked for the same size again | They size the next page for half a lease, and fail after three late single changes | `TestSlowGroupConsumerFitsItsPagesToTheLease`, `TestGroupConsumerThatCannotCommitOneChangeFails` |
| A commit sent to the wrong group skipped that group's page | Revisions of different shards can be equal | From cluster version 6 on, a lease ends with a hash of its group's name | `TestLeaseCommitsOnlyItsGroup` |
| `CatchUpGroup` failed at once with the longest timeout | A sum overflowed | It saturates | `TestCatchUpGroupAcceptsTheLongestTimeout` |

**Rejected.** A longer mark that is shortened after the acknowledgement costs a third write for each page. Accepting a late commit would break the promise that a stale one fails.
Raising the lease in the client would override the caller's bound on a dead consumer's delay.

**Cost.** Two reads for each 100 ms that a lease's write takes. A node that dies, or cannot reach the owner for 30 s, still leaves its lease until that ends, as a dead consumer does.
