# Knowing that the bucket is the cluster's

## Problem

Nodes find each other through the map, and trusted any process with the same cluster ID. Three nodes that were started on a copy of a
running cluster's bucket dialed the addresses in the copied map, were admitted, took 1,339 shards and flushed them to the wrong bucket.
With every object deleted, nodes went on acknowledging writes. A map that was rolled back while the cluster was stopped hid the streams of
all later processes. A node that read another cluster's map exited, and so discarded its unflushed writes.

## Proof of a shared bucket

| Option | Result |
|---|---|
| Compare the bucket's URL | Wrong both ways: one store has many names, and `localhost` names many stores |
| Compare the map's version or ETag | A fresh copy has the same ones |
| A challenge through the bucket on each connection | A PUT and a GET for every link, also during a failover or an outage |
| One object for each node ID | Bounded, but two processes with one ID overwrite each other's proof |
| **One object for each process; members need no proof** | One PUT at the start, in parallel with the probe, and one GET by each node that a process dials before it has joined |

The copy's nodes do trust the original's, which are in their map. That is harmless because a link needs both ends. The younger process's
object is the one that decides, so continuous replication into the copy changes nothing.

Refusing the links was not enough. A refused process took the members for failed and replaced them in its own map, and its HTTP gateway
followed the copied routes and wrote to the original cluster. So a process that is refused before it has joined exits, and gives no routes until
it is a member or has a link. The same exit keeps a node with a new peer protocol from writing a map that running old nodes cannot read.

Registrations are never deleted, like seals. Deleting one races with a peer that has not seen the admission yet.

## How new the map must be

| Option | Result |
|---|---|
| List `streams/` at the start, for processes that the map lacks | By calculation 36 pages at 60 nodes, about 10 s, and it misses a rollback within one run |
| Put the version in the registration | Misses the commonest case: the map is saved while the cluster is stopped, and restored after the next run |
| One object with the lowest version | A restore of old objects over the bucket rolls it back too |
| **An immutable copy of each version, stored after the swap** | One more PUT for each update, off the failover's path, and one LIST at the start. It is also what an operator restores |

## Under running nodes

A node that sees a wrong map could store its own again. It does not, because the map may be only the visible part of the damage. It stores
just the copy, which keeps a restarted node from creating an empty cluster.

A periodic check leaves a window, which is acceptable for writes, since they are flushed under keys of their own, but not for deletions.
So each DELETE reads the map first. The first version checked on every node every 4 to 8 s, and the simulator's test of an idle cluster failed.
Now only a node that uses the bucket checks, and the others learn from the controller's heartbeats that they should. A node with a fault
announces itself as unable to write, so if it alone is pointed at a wrong bucket, the existing rule for stalled nodes evicts it.
