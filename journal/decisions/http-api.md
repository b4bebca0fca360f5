# The HTTP API as an adapter over the Go client

## Problem

Any node must answer any request, within 2x of the throughput per core of a bare `net/http` handler that proxies one
hop. No input may be changed silently on its way to a record.

## Throughput

`go test ./internal/server/httpapi -run '^$' -bench PerCore -cpu 3` runs each server on one thread of a child process, in front
of a backend that answers at once, with 30 connections and 1 KB values. Requests per CPU-second on a shared AMD EPYC
virtual machine, in three alternating runs:

| | Bare proxy | API |
|---|---|---|
| PUT | 10,745; 11,153; 10,868 | 19,055; 16,453; 18,820 |
| GET | 11,185; 11,051; 11,862 | 20,028; 17,785; 16,321 |

The API is 1.4 to 1.8 times as fast. Its hop is one multiplexed binary connection, and the proxy's is a second HTTP
exchange. The owner's work is in neither figure. Calling the local node directly when it is the owner was not built: with
60 nodes it would help one request in 60, and needs a second implementation of the retry rules.

## Libraries

| Need | Rejected | Why | Chosen |
|---|---|---|---|
| routing | `http.ServeMux` | It redirects paths with `..` or `//`, which can turn a record's DELETE into another's, and its errors are not JSON. | A table of routes, which a test compares with the OpenAPI document |
| the escaped path | `URL.EscapedPath` alone | If any byte was sent unescaped, it re-encodes the decoded path, and `%2F` becomes a separator. | `URL.RawPath` first |
| JSON | `encoding/json` | It replaces invalid UTF-8 and lone surrogates, and accepts repeated and wrongly cased names. | `go-json-experiment/json`, the module form of `encoding/json/v2` |

An empty `If-Match` or `if_revision` is an error. Passed on, it would mean "no condition" to the client.

## Bounds

- Bodies up to 16 KiB and results up to 64 KiB use no shared state. Larger ones draw on separate budgets, so slow
  uploads, slow readers and exports cannot block ordinary requests. A result's size is known only after the read, so
  one that finds no budget is dropped and read again. Results in transit from the owner are not counted.
- A 413 is sent before the body is read, and the body is then discarded. Closing instead resets clients that read only
  after their upload.
- The first version started `timeout` when the headers arrived, so a slow upload would have used it up. It now starts
  after the body.
- A failed export aborts the connection. HTTP/1.0 cannot show that, so it first sends an error line that no import accepts.

## Sending to the owner

At 3,000 writes/s for each of three nodes, a write cost the nodes about three times as much CPU over HTTP as from the Go client. In
a profile, `net/http` with the handler took 32%, the event loop 29%, and the scheduler's search for work 25%: each request wakes
threads several times. Microseconds a write, on a busy machine:

| | One cluster at a time | Five clusters at once, so with equal noise |
|---|---|---|
| Go client | 105, 100, 103 | 43, 47, 47 |
| HTTP to any node | 325, 276, 338 | 162, 162, 132 |
| **HTTP to the owner** | 262, 242, 233 | 155, 153, 126 |
| The same, with buffers in memory instead of the node's socket to itself | 246, 214, 267 | 149, 148, 133 |
| The same, with the handler sending and without `net/http`'s background read | 251, 258, 327 | 142, 154, 113 |

The last two were prototypes, and were dropped: their gain is within the noise, since a thread must be woken whether by a socket or a futex.
They would also need a second copy of the transport's backpressure. The target of twice the Go client's CPU is missed.
Reaching it probably needs HTTP parsed on [an event loop](#without-the-server-of-nethttp).

## What the wake-ups cost

On quiet cores, where each wake-up must start an idle vCPU, with the nodes in network namespaces:

| Microseconds a write | Go client | HTTP to the owner | To any node | HTTP's p99, ms |
|---|---|---|---|---|
| Four processors, the minimum | 131, 148, 128 | 402, 424, 412 | 404, 458, 481 | 1.1 to 3.3 |
| Two, so that all of HTTP runs on one thread | 127 | 262 | 286 | 9.2 to 9.7 |

The event loop takes 35% of the first row's profile, `net/http` with the handler 27%, the scheduler 23% and the node's own client 9%. Futex calls are 17%. The second row removes the wake-ups
between goroutines, and so is about the roofline of this design: 2.1 times the Go client. It was dropped for its p99, since flushes then share that thread. The ratio stays at 3.

## Without the server of net/http

Six nodes on quiet cores, at 3,000 writes/s each to the owners, in alternating runs of 2 s. The prototypes parse with `http.ReadRequest`. The last two serve only a plain PUT, through a
client with `ManualPolling`, and have no TLS, authorization, limits or partial reads. They are therefore lower bounds, and their code was not kept.

| | CPU a write, µs | Ratio | p99, ms |
|---|---|---|---|
| Go client | 125, 130, 128 | 1 | 2.4, 2.6, 2.5 |
| **`net/http`** | 403, 419, 387 | 3.2 | 2.9, 2.4, 2.4 |
| The handler writes to the owner's socket itself | 407, 411, 396 | 3.2 | 3.2, 2.6, 2.2 |
| That, and a connection loop with no background read or deadlines | 325, 345, 329 | 2.6 | 2.4, 2.5, 2.5 |
| An epoll loop for HTTP on one more thread | 231, 238, 238 | 1.9 | 3.2, 2.9, 3.0 |
| HTTP on the node's loop | 191, 189, 182 | 1.5 | 3.7, 4.3, 3.1 |

So only an event loop meets the target, and it gains no latency. It would be a second HTTP server, with asynchronous copies of the busy handlers and a hand-over of
connections for the rest. We did not build it.

## The hottest node

At the spike the hottest account's owner gets about 12,000 writes/s. Three nodes with `--processors 4` and TLS took 15,000 each with no failure, at 180 µs and a median of 1.0 ms.
At 37,000 each, 0.5 to 2.4% failed. One run of each on a busy host failed 2% and 63%.

At 15,000 the p99 of most intervals of 100 ms is 3 ms, but the whole run's is 10 to 19 ms. Nearly every slow interval coincides with a mark phase on a node. It lasts 20 to 50 ms, assists
take twice the CPU of the collector's worker, and almost nothing is allocated.

| Guess | Result |
|---|---|
| The generator's collector | Without it: 13.6, 8.9, 8.1 ms against 9.7, 10.8, 18.8 |
| Collections start too near the heap's goal | Started at three quarters of the way: 21, 20, 14 ms against 15, 11, 10, with as many assists |
| Bursts of TLS handshakes | With two dials at a time for each pool: 31, 36, 20 ms against 19, 15, 9 |

The likely cause, which we did not isolate, is that the runtime makes each allocating goroutine scan at least 64 KiB, and every delayed request brings another goroutine.
The 9% of failures on [60 machines](../measurements/separate-machines.md) were not reproduced.
