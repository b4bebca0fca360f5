# Limits on connections

## Problem

The binary port took 8,000 clients, whatever the node's size, and then refused everyone: also `qshard status`, and the other nodes' HTTP APIs. The HTTP port closed each
new connection beyond its limit. Eight pools of 256 connections fill that of a 1 GiB node exactly, and `/metrics` then gave EOF for 90 s. Neither limit knew `ulimit -n`, so
clients could take the descriptors that a flush needs.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| The limit | One client for each 32 KiB of memory, within the descriptors that the cache, the bucket, peers and HTTP leave | A flag, which nobody sets before the outage |
| Whom to close | The longest idle, after 3 s. A client with a pending call pings every second, so that one has none | The least recently active at any age: over the limit, every admission would break a call, and cause another handshake |
| Room for operators | The hello asks for it, and gets a thirty-second more | Deciding by the token, which an insecure cluster lacks. An application can ask too, so this is no defence against one |
| Room for probes | A connection counts against the limit from its first request for data. An eighth more may be open, and a refused or silent one among them is closed after 0.5 s | A second port, which every existing probe and scraper would have to move to |
| A full table | The accept waits, so the kernel queues the rest | Closing the new connection, which is how probes were lost |

At most 1,024 handshakes run at once. More would only share the processors, and time out together.

## Measurements

All are from one machine that other work kept at a load of about twice its 32 cores, so they show what works, and not how fast. Its limit of 20,000 open files gave each
1 GiB node a limit of 9,437 clients. 20,000 connections to one node were therefore not run.

| Load | Result |
|---|---|
| 3,000 busy HTTP connections to a node that takes 2,048, before | 13 of 20 requests each for `/metrics`, `/readyz/node` and `/v1/status` failed. 12,780 writes got no reply |
| The same, after | All 60 succeeded within 62 ms. The excess writes got 503 |
| 20,000 new clients of six nodes write at the same moment | All succeeded within 5.6 s, and their next writes within 0.9 s. `qshard status` took up to 1.2 s, and a probe 25 ms |
| The same with TLS, seven runs, three of them with the shedding below | All succeeded within 11 to 17 s in six. In the other, many missed a deadline of 19 s, and then succeeded. No probe failed. `qshard status` took up to 5 s, and missed a timeout of 5 s four times in 166 |
| 20,000 new clients of three nodes, which is over their limit, from four starved processes | Many missed 19 s in both rounds. No probe failed, and status missed 5 s four times in 37 |

With TLS both sides lacked the processor time for 60,000 handshakes, so dials timed out and were repeated. The reserve does not help an operator then: the kernel's queue comes before the hello.

Wrong guess: that dropping the handshakes whose client had left, or which had queued for 1.5 s, would shorten that. With the nodes on six cores, the last client finished
after 13 and 17 s with it, and 17 and 15 s without. The commit "Try shedding handshakes that have waited too long" has the code.
