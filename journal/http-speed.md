# The CPU time of a request over HTTP

## Problem

A node of 8 cores should serve the aged mix over HTTP at 90,000 requests/s, which leaves about 40 µs a request outside storage.
**That target is missed.** The changes below make a page about 18% cheaper, and the whole mix 0 to 6%.

All figures are from a shared virtual machine whose load was one to three times its 32 cores, so only comparisons mean much. The runs of
`qshard-check capacity --http --cores 4` used a build without its pinning, its filling of memtables and its early end of a slow step.

## Profile and roofline

At 8,000 requests/s the owner spent 167 µs a request:

| Part | Share | µs |
|---|---|---|
| `net/http` outside the handler, its writes within it, and its background read | 29% | 49 |
| of which the system calls that write replies | 9% | 15 |
| The handler, without those writes and the next two rows | 10% | 17 |
| The JSON of pages | 5% | 8 |
| The node's own client, with its socket | 8% | 13 |
| The event loop and lookups | 33% | 56 |
| The scheduler, the prefaulting of the heap and the rest | 15% | 24 |

`BenchmarkThroughputPerCore` now has the floor of this design: `net/http` with a constant reply of 1 KB took 29 µs, in a run where the API took 63 for a get and 60 for a put.
So on this machine `net/http` alone takes three quarters of the 40 µs with one thread, and more than all of them in the node. No handler meets the target behind it.
That agrees with the [prototypes without its server](http-api.md#without-the-server-of-nethttp).

## Changes

Microseconds of CPU time, with all variants running at once, in three rounds. Each row includes those above it.

| | A page of 50 likes, in `BenchmarkThroughputPerCore` | The mix at 6,000/s, all three nodes |
|---|---|---|
| Before | 143, 149, 158 | 197, 188, 193 |
| Strings are quoted a word at a time | 145, 147, 148 | 196, 183, 192 |
| A page's buffer comes from a pool | 125, 139, 129 | 192, 185, 183 |
| A reply of up to 64 KiB takes one write | 109, 132, 130 | 199, 185, 188 |

The last step gains nothing measurable in the mix. It halves the TCP segments of a 12 KiB reply, with and without TLS.
A second comparison of the first row with the last, at 8,000/s, gave 316, 320 and 266 against 317, 315 and 250.

**Quoting.** Values are mostly JSON themselves, with a quote every 12 bytes, which limits the gain. Pages went from 5.5% of the owner's profile to between 2.7 and 3.8%.
Nanoseconds for 215 bytes, the least of 150 runs:

| | A like | Zeros |
|---|---|---|
| `jsontext.AppendQuote` | 218 | 1,111 |
| A new word after each escape | 171 | 1,414 |
| Aligned words, and a table for all bytes of a word with an escape | 175 | 366 |
| **A new word after each run of escapes** | 169 | 331 |

**One write.** `net/http` flushes its buffer of 4 KiB and then writes the rest. The connection now learns the length of the body, and holds back writes until that
many bytes have arrived. The header makes the total longer, so the bound is always reached, and no flush is needed that could block outside a `Write`, where TLS could not interrupt it.

**A lone request** is unchanged. Medians in µs of 300 alternating requests to two clusters, before and after: puts 1,625, 1,574, 1,784 and 1,605, 1,629, 1,750;
gets 1,504, 1,480, 1,526 and 1,511, 1,543, 1,547; pages 1,606, 1,572 and 1,653, 1,511.

**The generator** decodes with JSON v2, reads a body into one allocation, and starts a timer only when it waits. At 8,000/s it was 44, 40 and 33% busy on six processors instead of 46, 47 and 39%.
It still needs about as much CPU as the nodes.

## Not built

Each share of the owner's profile is an upper bound on the gain.

| Idea | Share | Why not |
|---|---|---|
| Calls in memory instead of the node's socket to itself | 3% in the client, and under 5% for all of the loop's writes | It needs a second kind of connection in the transport, and [a prototype](http-api.md#sending-to-the-owner) gained nothing |
| Deadlines that move the runtime's timers only when they become earlier | 2 to 3% | Every read and write would have to resume after a false timeout |
| JSON straight from the encoded page | 1 to 3% | The client would need a second form of `List`, and the page must still be parsed |
| A deadline without a context | 1% | The client's calls take their cancellation from it |
