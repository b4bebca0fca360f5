# The TypeScript client rejected the documented Kubernetes certificates

Case `ts-tls-node-name`, found by an independent model tester of the TypeScript client and security.

**Symptom.** With a certificate that names the service but not the pods' addresses, every call failed with `unauthenticated`.

**Cause.** The client verified the dialed address. Nodes and Go clients verify `node.qshard.internal`.

**Fix.** On the binary port it verifies that name too, unless `tls.servername` is set. Every working cluster has it, since nodes verify each
other by it, so there is no cost. Discovery still verifies the endpoint's host, which may be a proxy with a certificate of its own.

**Test.** "a node's certificate need not name its advertised address", in `cluster.test.ts`.
