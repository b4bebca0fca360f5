# One resolver

## Problem

Peers, the Go client and the bucket's client each resolved names in their own way, and each [failed](../bugs/slow-lookup-marks-peers-down.md) with [slow](../bugs/unresolvable-node-regains-shards.md) or
[silent](../bugs/name-server-outage-stops-flushes.md) name servers. An old answer would usually work, but the IP address may have a new holder.

## Design

One package keeps the last answer for each host. A dial that has no current answer after 100 ms tries the last one, and counts it only if the handshake proves who is there.
The look-up goes on, so a slow name server still renews the answer, and a name that no longer exists is forgotten.

| Dialer | Proof | Without an earlier answer |
|---|---|---|
| Peer | The incarnation that it dials | It resolves each member when it first sees it in the map, and can try the member's endpoint |
| Go client | The cluster's ID. Any of its nodes refuses a call for a shard that it does not own | It waits for the name servers |
| The controller's probe of an address | None, since it stands for a new client | The same |

Adding the endpoints to the routes would also serve a client that starts during the outage. That was rejected: they are unknown behind NAT, and such a client usually cannot resolve its first endpoint either.
The TypeScript client uses the system's resolver alone.

## The bucket

S3 has no handshake that names a store. A read of a known object comes closest, but after a move of the bucket the old server still has every object, and the same certificate and keys.
Only the name says which of the two is the bucket, and a flush to the other one is lost. So a node without a current answer acts as in an outage of the bucket: it refuses writes and keeps serving reads.
