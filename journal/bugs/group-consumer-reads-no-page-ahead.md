# One consumer of a group takes about 40 MB/s (open)

Found by an independent model tester, with [the repeated reads](lagging-group-reads-pages-twice.md).

**Symptom.** With all history in memory, one consumer of a group took 13 s for 50,000 changes of 8 KB, and three took 6 s. The plain stream took 1 to 2 s. No consumer stalls or fails.

**Cause.** The plain stream goes from the owners to the client in binary, one page ahead. A group's page goes through a node, as JSON in parts of 192 KiB, and the consumer polls, handles and commits in sequence.
A poll and its commit took 90 ms for 4 MiB, of which the client computed for 35 ms. On small nodes one partition also loads history from fewer shards at once than the whole stream does.

**Tried.** Half of the client's time went into growing the reply's buffer. Doubling it took 25 pages from 2.1 to 2.5 s down to 2.0 to 2.1 s, in three runs each.

**Not tried.** A poll during the handler would take a lease that runs while its page waits, and that a clean stop could not return. A binary reply needs a new frame.

**Test.** `TestLaggingGroupConsumerPollsWhileItHandlesAPage` is expected to fail.
