# CPU per write in the Go client

## Problem

A million 1 KB writes a second should cost the client 1 to 2 µs of CPU each. The first version cost about 7 µs.

All figures are from `go test ./client -run '^$' -bench 'WriteAsync/nodes=6$' -cpu 4`: one calling goroutine and 6
scripted nodes in a child process, on a shared 32-core AMD EPYC virtual machine. A lone round trip takes 160 µs there,
and the kernel's share of a fully batched write is about 1.1 µs, so that is the floor.

## Options

CPU per write in µs, with two runs each:

| Pending calls are kept in | Sender | 250,000/s, in bursts each ms | No pause |
|---|---|---|---|
| pooled objects and a map | writes at once | 7.6, 7.6 | 7.4, 6.9 |
| pooled objects and a map | at most every 500 µs while a call is in flight | 7.0, 7.3 | 6.2, 5.9 |
| chunks | writes at once | 5.6, 5.2 | 4.9, 4.8 |
| chunks | at most every 500 µs while a call is in flight | 4.8, 4.9 | 3.4, 3.4 |

The first guess was that system calls dominate, and it was wrong: delaying the sender gained only 15%. The profile then
showed the time spread over plain loads and stores. The caller, the sender and the receiver run on different cores, and
each missed the cache on the pooled call, its frame, the map and the pool itself. That version is in the commit "Add the
Go client".

Now the caller encodes into a scratch call that stays on its core, and appends the frame to a 128 KiB chunk that the
kernel reads directly. A call ID is the chunk's number and a slot's index, so the map has one entry a chunk. Only a call
that is refused, moved or synchronous exists as an object. The cost is that one slow call keeps its whole chunk in
memory, which `MaxPendingBytes` counts.

## How long to wait for a batch

On 6 real nodes at 120,000 writes/s, with a load average of 22 to 25. The CPU is that of all of `qshard bench`. The
first round was disturbed, and the latencies vary more between rounds than between settings.

| Interval, calls in flight | CPU per write, µs | Median latency, ms |
|---|---|---|
| none | 18.2, 21.9, 22.6 | 4.2, 0.93, 0.56 |
| 250 µs, 8 | 18.6, 20.9, 21.6 | 2.9, 0.66, 0.59 |
| 250 µs, 1 | 18.1, 20.5, 20.4 | 5.0, 0.78, 0.71 |
| 1 ms, 8 | 17.0, 20.6, 20.4 | 3.1, 0.69, 0.78 |

## Choice

Chunks, and 250 µs once 8 calls are in flight: a lightly loaded link never waits, and a busy one makes about 4,000
writes a second unless it fills chunks faster. Alternating with the first version, three times:

| | 250,000/s | No pause |
|---|---|---|
| first | 8.1, 8.1, 7.4 | 7.6, 7.3, 6.6 |
| chosen | 5.2, 5.1, 4.1 | 4.0, 3.7, 3.2 |

With `-cpu 1` or `-cpu 2` the chosen version takes 2.2 to 2.3 µs with no pause, so the target is missed. Fewer threads cost
less, so a load generator should have few more than it needs. An asynchronous
write makes one allocation, its revision.

## Manual polling

Under the load generator at 400,000 writes/s on real nodes, a fifth of the samples were in Go's scheduler looking for
work, and most of the hottest functions were first loads of memory that another core had written. Neither shrinks while a
caller, a sender and a receiver are three goroutines.

The figures are for all of `qshard bench`, against scripted nodes, one run each at 200,000 writes/s:

| | CPU a write, µs: user and system |
|---|---|
| goroutines, 4 processors, 2 nodes | 5.8 and 5.0 |
| goroutines, 1 processor, 2 nodes | 2.9 and 2.5 |
| goroutines, 1 processor, 9 nodes | 2.7 and 2.5 |
| one polling thread, 9 nodes, a flush every 1 ms (3 runs) | 3.2 to 3.5 in all |

One process for each generator, with one processor, would have needed no change in the client. But it saturates at about
200,000 writes/s, the runtime's monitor thread took 13% of it, and a collection stops its sending.

`Options.ManualPolling` leaves dialling, retries, deadlines and routes to the same goroutines, and moves only the reads and writes
of an established connection to the caller. Two details:

- The socket leaves the runtime's poller, by a duplicate of its descriptor. Otherwise an idle thread in `epoll_wait` is woken by
  every reply, although no goroutine waits for it.
- `crypto/tls` can resume a read after a timeout, but not a write. So the socket below it accepts every write and keeps
  the remainder, and `Flush` takes no further batch until that has drained.

It is off by default, because an ordinary server has no loop to poll from. The [load generator](load-generator.md) uses it.
