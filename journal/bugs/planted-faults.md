# Faults that the tests missed

Seven faults were planted together, and `go test ./...` missed six. Each is now a mutation in `internal/testing/mutate`, which names its test.

| Fault | Mutation |
|---|---|
| Budgets for 16 times the memory limit | `promise_memory_budget_inflated` |
| The controller never stalls | `controller_never_stalls` |
| A declaration never expires, or survives a return | `operator_request_never_expires`, `declaration_survives_return` |
| A restore ignores that it is superseded | `promise_restore_never_superseded` |
| No `has_more` at an interval's end | `promise_no_more_at_interval_end` |
| Old clients are treated as new ones | `promise_old_client_treated_as_new` |
| Lists are refused while a node is down | `promise_lists_refused_while_node_down` |

The checker has three more checks.

- **Caught-up pages.** A page without `has_more` or a stalled shard must have passed every write known to be durable. The checker knows that from pages
  that a consumer discards and, in the replay, from the live pass. `TestStalledShardCountEqualsWaitingShards` requires the exact count.
  Another shard's `has_more` hid the planted fault in some runs, so the replay also reads one shard alone.
- **Read outages** have the bound of write outages, for each kind of read. The recorded load visits few shards at a time, so probes also send each kind
  to every shard.
- **The erasure deadline** is the nodes' `--erasure-delay`, and the scenario `erasure-deadline` outlasts it. The first mutation tried, which postpones an
  erasure, passed this scenario; the simulator has a test for that one.

`TestLongSmallestNodesStayWithinMemoryLimit` overloads four nodes of 96 MiB and kills one. Their resident memory peaked at 72 to 77 MiB.
