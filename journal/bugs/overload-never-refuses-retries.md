# Fail-fast calls waited for the end of an overload

**Found by** runs on 30 machines, and reproduced by an independent model tester.

**Symptom.** Under a lasting overload, over 50,000 calls with `FailFastWhenFull` were pending for 10 to 55 s.

**Cause.** The calls that a node refused in the first 2 s were retried without an age limit. A first fix ended their wait for a retry budget after 4 s, which left 5.8 s on real nodes.
A seeded model of the node then showed waits of up to 62 s. That limit began anew whenever a refusal named the node instead of the account or the reverse. It also omitted the wait for credit, before and between the attempts.

**Fix.** A call has one deadline for an overload: 3 s after its submission, or after the overload's start if that is later. It holds in the queue, in a backoff and while the call waits for a budget. A last attempt can add 1 s at the node and as much in its socket; with 3.5 s, one seed took 5.1 s.
The queue applies it only while the link refuses calls and its node answers, so a burst and a stalled network still wait. A failover's backlog keeps its 4 s from its first refusal for overload.
Real nodes then still showed 6.4 s. All such calls preceded their client's first routes, which had made them a failover's backlog. They now count from their submission.

**Cost.** Retries end up to 2 s earlier. A write that may have been applied is still retried until its own deadline, since only that can settle it.

**Test.** `TestEveryFailFastCallEndsWithin5SecondsOfOverload`.
