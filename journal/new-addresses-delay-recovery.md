# A restart on new addresses can take over 15 s

Found by the simulator, in about one seed of 30,000: 8083610 and 8602837 at commit 282a9660. **Open.**

**Symptom.** All or most nodes crash, restart on new addresses, and are declared dead as soon as they are down. With bucket requests of 300 ms, a shard was writable after 16.0 to 17.1 s in eight runs.

**Cause.** Two waits of 5 s run in sequence. The new processes first [challenge the controller](unreachable-new-nodes-evict-cluster.md), and only then mark the members down.
A [declaration](paused-replicas-declared-dead.md) applies 5 s after that. One that names the controller while it is still up skips the challenge.

**Not built.** Each way to overlap the waits would bring back a worse bug.

| Idea | Why not |
|---|---|
| Count the declaration's delay from the challenge | A paused member can resume just before it is marked down, read the map, and give results for 4 s more |
| Let the challenge mark the members down, or end their confirmations | One node that reaches only the bucket would stop a healthy cluster |
| Seal and recover during the delay, and postpone only the activation | A falsely declared owner would acknowledge writes behind its seal for up to 4 s, which it now flushes |

**Test.** `TestRestartOnNewAddressesIsWritableInTime` is expected to fail.
