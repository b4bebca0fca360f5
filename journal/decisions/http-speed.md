# The CPU time of a request over HTTP

## Problem

A node of 8 cores should serve the aged mix over HTTP at 90,000 requests/s, which leaves about 40 µs a request outside storage.
**That target is missed.** The first changes below make a page about 18% cheaper, and the whole mix 0 to 6%. [A loop for each connection](#a-loop-for-each-connection)
then saves a fifth, and the node saturates at 58,000 to 77,000 requests/s.

The figures before that section are from a shared virtual machine whose load was one to three times its 32 cores, so only comparisons mean much. The runs of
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
| JSON straight from the encoded page | 1 to 3% | The client would need a second form of `List`, and the page must still be parsed |

## A loop for each connection

Outside the system calls, `net/http` took a fifth of the owner's time. The node's socket to itself took under 3%, so calls in memory were again not built.
They would also need their own copy of the credits and retries.

| Option | Verdict |
|---|---|
| `fasthttp` | Not tried. The handlers' limits rest on `net/http`'s deadlines, streamed bodies and cancellation, so all would be rewritten |
| A whole HTTP/1.1 server | It would have to judge every malformed request, which is where smuggling comes from |
| A loop within the connection's `Read` | It cannot know whether `net/http` has buffered the start of the next request |
| **Hijack at an ordinary request, and give the connection back at any other** | One handler, and `net/http` keeps TLS and all refusals. A fuzzer compares each accepted head with `http.ReadRequest` |

The loop applies a deadline only before a system call, and only if it has moved by a 64th. It has no goroutine that watches the socket: a timer polls it
once a request has lasted 250 ms.

`qshard-check capacity --http --quick --pending 600 --hold 5s` on an otherwise idle machine of 32 vCPUs, in three alternating runs:

| | Requests a second | The owner's CPU, µs |
|---|---|---|
| Before, `d3d917a2` | 59,777; 57,146; 59,499 | 123, 128, 123 |
| With the loop, calls without a timer, and the client's cheaper pages | 76,637; 70,515; 74,148 | 95, 103, 99 |

The last two were not timed by themselves. Before them, a profile had 4% in the calls' timers and contexts, and 3.6% in decoding pages.
Of the 99 µs, 32 are the node's own work, 22 the sockets' system calls and the loop, 6 JSON and 12 the client.

A later comparison of the same kind, after the node had got its workers:

| | Requests a second | The owner's CPU, µs |
|---|---|---|
| **As kept** | 58,113; 63,891; 65,701 | 110, 101, 101 |
| System calls that bypass the scheduler | 59,908; 67,926; 61,479 | 110, 97, 107 |
| Those, and JSON straight from a pooled copy of the reply | 64,897; 68,011; 67,118 | 102, 97, 100 |
| As kept, with two thirds forwarded by the followers (one run) | 87,569 | 66, and 134 in all nodes |

The two trials are in the commit "Try raw system calls and pooled pages for HTTP". With both, 70,000 requests/s had a p99 of 400 ms.
**The first row is below the earlier result,** and leaves 1.5 of the 8 CPUs idle. A guess, not tested: the runtime now has a processor for each worker besides,
so the event loop waits in the kernel behind the threads that serve HTTP.

**Forwarding** takes the same path as a local request. In that run it cost the cluster about a quarter more CPU, and it was not reduced.

**Quoting by blocks failed.** Marking the escapes of 64 bytes and copying between them avoids mispredictions, but took 423 ns for an aged value instead of 358.

## Failed calls after a cold start

On an overloaded machine, 12% of the main benchmark's calls over HTTP failed in its first 15 s, and none of the Go client's. Most were never sent:
the generator had 256 connections to each node, which slow calls held, and gave up after 250 ms. It now opens up to 2,000, and queues like the Go client.
Then no write failed, and 1.6% of the reads: each got the documented 429 for too many reads of the bucket, which the Go client retries.
