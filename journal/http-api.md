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
Reaching it probably needs HTTP parsed on an event loop, which was not tried.

## What the wake-ups cost

On quiet cores, where each wake-up must start an idle vCPU, with the nodes in network namespaces:

| Microseconds a write | Go client | HTTP to the owner | To any node | HTTP's p99, ms |
|---|---|---|---|---|
| Four processors, the minimum | 131, 148, 128 | 402, 424, 412 | 404, 458, 481 | 1.1 to 3.3 |
| Two, so that all of HTTP runs on one thread | 127 | 262 | 286 | 9.2 to 9.7 |

The event loop takes 35% of the first row's profile, `net/http` with the handler 27%, the scheduler 23% and the node's own client 9%. Futex calls are 17%. The second row removes the wake-ups
between goroutines, and so is about the roofline of this design: 2.1 times the Go client. It was dropped for its p99, since flushes then share that thread. The ratio stays at 3.
