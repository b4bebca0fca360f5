# The examples

## Problem

`examples/social` kept its counts in a JSON profile, which it rewrote under a condition. Its consumer relied on idempotent writes, and left 153 of 900 pairs of an index wrong after consumers paused.

## A paused consumer

A lease fences only the commit. A consumer that resumes still writes its old page.

| Option | Outcome |
|---|---|
| Idempotent puts and deletes, with a condition for the count | A stale follow brings back a follower who has left. The deterministic test failed in 3 of 3 runs, and the one with paused processes in 2 of 3 |
| Read the source's present state, and copy it under a condition | Not built. An absent key has no revision, so a follow and an unfollow during the pause pass the condition |
| **Store the change's revision with its result, under a condition** | One more read for each change, and one record for each pair. Both tests pass |

The stream keeps nothing of a deleted account, not even the unfollows just before the deletion. The earlier example therefore kept a second copy of each user's follows. Now a user deletes only the profile, which
every write checks, and the consumer deletes the account after it has passed all earlier changes.

## The other features

| Feature | Choice | Rejected |
|---|---|---|
| Unique handles | Store the user, then claim the handle's account. A claim whose holder is deleted is free | A reservation that expires: a pause before its confirmation gives two profiles with one handle |
| Messages | Append, then an atomic read and a wait from its revision | Keys from clocks: a poller missed 161 of 12,097 |
| Sessions | Records that expire, in accounts of their own. An extension requires that the record exists | The user's account, whose rollback restores a revoked session |
| Timelines | Merged when they are read, as in the TypeScript example | Copies for each follower, which show nothing that the follower lists do not |

The example no longer repeats writes itself. The client does that under one request ID until the context ends.

## The features through each interface

Medians in milliseconds, for one operation and for 10,000 with values of 200 B, or 1,000 atomic reads. One run, with four nodes on a 32-core machine whose load average was 127 from other work.
The large cases have five samples. The command's times include its start.

| | Go | TypeScript | HTTP | Command |
|---|---|---|---|---|
| Put | 0.1; 31 | 0.3; 53 | 0.5; 78 | 22; 114 |
| Put with an expiry | 0.2; 42 | 0.3; 48 | 0.6; 93 | 16; 137 |
| Add | 0.2; 27 | 0.2; 61 | 0.5; 45 | 18; 90 |
| Append | 0.2; 111 | 0.3; 117 | 0.6; 123 | 16; 214 |
| Check | 0.2; 19 | 0.2; 23 | 0.5; 64 | 15; 113 |
| Atomic read | 0.2; 9 | 0.2; 16 | 0.6; 19 | 17; 60 |
| Backfill | 0.9; 50 | 1.8; 128 | 1.5; 76 | 24; 178 |
| Rollback | 2.5; 106 | 3.4; 135 | 1.4; 106 | 25; 164 |
