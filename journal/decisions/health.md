# Health that is true

## Problem

Outside tests of `4fab224` found status wrong whenever the fault was not a node that the map had marked down. It said "safe to stop one node"
with writes unflushed for 40 s, showed a killed node as up during a bucket outage, and advised restarting paused nodes, which lost 9 of 200
acknowledged writes. The cause was common: `ready` and the problems were computed separately, both mostly from the map, and the page and the
alerts each had rules of their own. The map can't change while the bucket is down.

Now one function lists typed problems, `ready` is the absence of one that blocks a stop, and everything else presents that list.

## Decisions

| Question | Chosen | Rejected, none of them built |
|---|---|---|
| Requests that are retried without bound never return an error to their job | A wrapper of the store keeps one failing key for each method and priority, and repeats it harmlessly until it succeeds | A streak of failures for each method: a success on another prefix would clear it. An expiry: it is wrong in both directions |
| An idle cluster can't know that PUTs fail, yet a failover needs one | A probe that stores nothing, only while someone asks for status | A constant probe: about $5 a month, and an idle cluster would write |
| "Refused" read 0, or 40 times the load | Clients count their final errors and tell a node | Counting distinct request IDs on nodes: a retry may still succeed, and a write to a shard without an owner reaches no node |
| The controller dies while the bucket is down | Its successor already gets the reports; other nodes redirect to it | Gossiping reports to all nodes |
| Failed calls and readiness | They block no stop | One client with too short a timeout could block every deploy |

## Measured

Six nodes, 4,096 shards, default flags, 20 HTTP writes a second, on a busy machine. `/readyz`, status and the page in Chromium were sampled once a second; the
page trails by up to one poll. No fault showed as healthy again while it lasted.

| Fault | First shown after | As | Ready |
|---|---|---|---|
| PUTs hang | 4.3 s | `flush_overdue`; refused 20.8 of 20 a second | no |
| 6 s PUTs | 5.3 s | `bucket_slow`, `writes_refused` | no |
| 2 s PUTs | 3.0 s | `bucket_slow` | yes |
| 5% errors, 20 s | never | healthy, and no write failed | yes |
| GETs fail; hang | 3.0 s; 6.3 s | `bucket_errors`; `bucket_slow` (unknown) | no |
| Deletes denied | at the first one | `bucket_errors` | yes |
| PUTs of tables denied | at the first one | `bucket_errors` | no |
| Four nodes paused | 1.1 s | `node_silent`, then `shards_waiting` | no |
| Controller killed in a bucket outage | 0.1 s | `no_controller`, `node_silent` with 683 shards unknown | no |
| Nodes restarted on each other's addresses | 4.1 s | `declaration_needed` | no |
| Map deleted; bucket emptied; manifest missing at a start; table missing | 1 s; 1 s; 5.1 s; 1 s after its read | `data_corrupt`, with the keys | no |

## Wrong guesses

- Every status request first waited 650 ms for a pending probe. With GETs hanging, the client's hedge and the redirect then waited twice, beyond the 900 ms of
  `/readyz`. Only the first request of a series waits now.
- A node that had lost the bucket kept the cluster critical and unready after its shards had moved away. What a process reports once no shard needs it is now only a note on `node_down`.
- Waiting shards were also counted as lacking witnesses, which buried the cause under two more problems.
- `qshard bench` at 500 writes/s showed 267,988 refusals in status and 4,609 in its own report, which looked like double counting. The nodes had sent 268,023: the
  rest were the generator's outage probes, which are calls too.
