# Probes added to the PUTs of a slow bucket

Found by the `backlog` scenario, which failed once in CI: with 2 s PUTs the rate rose from 5.5 to 13.9 a second, and its limit is 2.5 times.

**Cause.** Since [every node confirms the bucket](ready-while-node-lacks-bucket.md), each probed it 2 s after its last answered request was sent. A flush that takes 2 s
thus never replaced a probe. Three runs each gave 13.4 to 13.8 PUTs a second, against 11.0 to 11.1 in `bfcf4f5`.

**Fix.** An answered flush postpones the probe from its end. Three runs gave 11.0 to 11.3.

**Cost.** After its last slow flush, a node notices a change of the latency up to 2 s later.

**Test.** `TestSlowFlushesReplaceProbes`.
