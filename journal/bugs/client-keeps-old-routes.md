# Running clients ignored the routes of an earlier bucket copy

Case `client-keeps-old-routes`, found by an independent model tester of the Go client and HTTP.

Another model tester showed the same in TypeScript, as case `ts-client`.

**Symptom.** After a start on an earlier plain copy of the bucket, running clients retried `not_owner` without end. New clients worked.

**Cause.** The cluster ID stays and the map version goes back. Clients adopted only higher versions, and a node echoes the routes of a
subscriber whose version is above its own.

**Fix.** Such a start ends every connection. So the known version is a lower bound only while some connection that was open at its
adoption stays open. After that a client subscribes with version 0, and adopts any routes that differ from its own. An echo is no
adoption: it would make a connection to the new cluster vouch for the old version. Nodes need no change, so this works with old ones.
Letting a cold start skip map versions was not chosen, because it would depend on clocks.

**Cost.** A client that has lost all its connections can adopt a stale node's routes until its next search. Owners check every call
themselves, so that costs only time. Clients of earlier releases still need a restart.

**Tests.** `TestClientAdoptsLowerMapVersionAfterRestartOfAllNodes`, and "a lower map version is adopted after a restart of all nodes" in
`restart.test.ts`.
