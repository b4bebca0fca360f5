# A silent name server kept clients from ever connecting

Case `silent-name-server-blocks-clients`, found by an independent model tester of the core.

**Symptom.** Nodes advertised host names, and the first of two name servers was silent, so each look-up took 5 s. A node restarted and got its shards back. No client and no HTTP API could reach them again.

**Cause.** Both clients' dial timeout of 3 s included the look-up. So did the 2 s of `top`, and the 10 s of `bench` for two look-ups.

**Fix.** Only the resolver bounds a look-up, and the dial timeout starts after it. The Go client dials a host's addresses 300 ms apart. `top` allows 15 s for the first dial of a name, and `bench` its `--timeout`.
The case still failed then: the restarted node's first requests resolved its own name and then the owner's. The HTTP API now gets its first routes through the bound address.

**Cost.** In Go, each step of a dial has 3 s, so a slow dial can take longer to fail. A node that advertises a name has one more connection to itself.

**Not changed.** A call that needs a new connection still waits for one look-up within its own timeout; the dial outlives it. `accounts` and `export --all` exceeded the default `--timeout` with six nodes, and passed with 60 s.
The S3 client's dials outlive their requests too: a node started and served with a bucket whose name took 10 s. Peers and probes allow a look-up 15 s.

**Tests.** `TestDialTimeoutExcludesNameResolution`, `TestTopWaitsForNameResolution`, `TestFirstRequestGetsConfiguredTimeout`, `TestGatewayGetsFirstRoutesWithoutNameResolution`, and `dial.test.ts`.
