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
