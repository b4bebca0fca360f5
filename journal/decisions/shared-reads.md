# The spike on separate machines: false overload, and shared reads

## Problem

Two [promise checks](../measurements/promise-check.md) failed at the spike. Single connections starved for 15 to 20 s although their node used half of its processors, and the
hottest accounts' reads timed out. A first fix, from a simulator script alone, did not help.

All runs below use 60 machines of 4 cores, 18 generators and the check's load without faults: 10 s at the normal rate, and 30 s at the spike. Each is a single run.
The first two share one set of machines, and the last two another. Other tenants take up to half of a machine's processor time.

## Two causes

Each node logged its iterations, their batches and its credit once a second.

1. **A busy loop counted as overloaded.** Every packet is expensive on these machines, so a loop can be 90% busy with 20 to 70 KiB of requests in an iteration.
   It would serve larger batches about as fast. But 20% of such time sufficed to hold the pool of credit near 128 KiB, and 13 nodes did so for much of the spike.
   A window of 8 KiB and 25 ms then met a round trip of 40 ms. Smaller windows made no batch cheaper, so the state never ended. A single waiting account had the same effect.
2. **The pages of about ten accounts exceed a link.** Twelve nodes had over 1 MiB of unread replies on a connection. Nearly all those bytes were a dozen pages of
   each account, sent again and again to one client.

| Seconds 5 to 25 of the spike | Write p99; maximum, ms | Read p99, ms | Failed reads, of 6.2 million |
|---|---|---|---|
| Before, on cold caches | 2,056; 14,615 | timed out | 191,882 |
| Not kept: ignore the loop's saturation | 463; 11,731 | timed out | 307,015 |
| Overload needs 128 KiB in an iteration, or 25 ms of turns; reads and writes share a client's turns | 827; 1,909 | timed out | 670,629 |
| **And equal reads share requests** | 133; 424 | 180 | 0 |

These leave out the hottest account's generator, which is [below](#the-hottest-account), and one whose machine lost half of its time in the third run and fell 13 s behind.

## Shared reads

A read may take the reply to any equal request that was sent after the read began, so it sees all that it would have seen alone. Nothing is cached.

| Option | Outcome |
|---|---|
| The node builds an equal page once | Not built. The link would still carry every copy |
| Join a request that is in flight | Not built. It can miss a write that was acknowledged before the read began |
| Share only within the client's queue | Not built. Credit returns when a request is read, so replies pile up while that queue is empty |
| **At most two equal requests are pending, and further reads wait for the next** | Above. A slower link shares more |

The gain depends on how many of an account's readers use one `Client` or one node's HTTP API. Here all do, which is the best case.

## The hottest account

Its generator makes 64,000 calls a second, and at first collapsed with shared reads: 353,508 writes failed. The goroutine that reads the connection copied each page
for each caller, and so left the socket unread. Every caller also grew its stack for 100 rows, and allocated two strings for each. Fresh memory is slow on these machines.

| That generator alone, on 12 nodes | Write p99, ms | Failed writes; reads |
|---|---|---|
| Shared reads | timed out | 261,983; 410,457 |
| **Callers make their own copies, and a page takes three allocations** | 257, and 7,864 in a second run | 0; 0, and 0; 144,737 |

In the second run the generator's own ledger fell up to 15 s behind; see [the check's tools](promise-check-tools.md).

## Wrong guesses

- That the client's allowance for calls in transit could go now. Without it, the distant client of `TestHotAccountStarvesNoOtherAccountOfDistantClient` waited 10.5 s.
- That reads and writes should simply alternate. One account's reads then got half of the turns, and others' writes waited 6.2 s instead of 2.7.
- That a grant need only add half of a window. The onset of one account's flood then refused 165 calls of others in `TestOverloadRefusesOnlyItsCause`.
- That batches can be measured over 25 ms. One iteration of a slow node lasts longer.
- That the next leader should be the waiting read with the latest deadline. Callers also cancel, and after an outage each such leader was canceled before its reply.
