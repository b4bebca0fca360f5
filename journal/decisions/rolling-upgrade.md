# Rolling upgrades

## Problem

The last upgrade stopped the cluster, and had no way back. Release `423436e` demands an equal peer protocol version, closes a link on an unknown
frame or trailing bytes, and takes a newer map for corruption while it keeps running. A new node must therefore look exactly like an old one until
no old process can exist.

## How a process says what it supports

| Option | Verdict |
|---|---|
| A field of the member in the map | An old node cannot decode it |
| A field in reports or the handshake, which are JSON | An old node ignores it, but a paused new node and a paused old one then look the same to a new controller. The check would also race with a join |
| The process's registration object | It is durable, but costs a GET for each member and still races with a join |
| A suffix of the build version, `/cluster-v3` | Chosen. An old controller stores that string unchanged. The check reads the very map that finalization replaces, so the compare-and-swap settles every race |

## When new frames may flow

Nodes adopt the finalized map at different moments, and keep their links. Negotiating for each link would need a reconnection of all links at once,
or a switch frame that a reconnection can lose. Instead a sender looks only at its own map, and a receiver accepts everything at any time. So a new
layout needs a new frame type. The handshake carries the version only so that an old process which read the map just before finalization exits.

Reports are filtered through a frozen list of version 2's members. A tag on each new field was the alternative, but it can be forgotten.
Only the controller accepts `finalize-upgrade`, because relaying it would need a new field in a report of version 2.

## Checks

- Golden frames, written by the old release's encoders. Their values are filled by reflection, so a new field shows without anyone adding it to the test.
- A third of the simulator's seeds start at version 2, and finalize at a random time. Before that, a newer frame, object or write flag fails the seed.
- `make test-upgrade` runs the real old binary and old client.

## Figures

All are from a shared machine. `make test-upgrade` made about 300,000 writes in each of three runs with no failed call, and its longest round of calls took 1.1 s.

Six nodes with 4,096 shards and the default bucket latency were restarted ten times, the first five under 8,000 writes/s with no failed call. But `/readyz` came up to 41 s after
a start. A smaller run showed why: the first start of the new release discards the old cache files, and a node fills its disk before its shards return.

| Start | Time to ready | GETs of that node |
|---|---|---|
| Old release | 6 s | 1,367 |
| New release, first start (two nodes) | 18 s | 5,032 and 4,915 |
| New release, second start | 9 s | 1,852 |

## What went wrong

- Reading the cluster version in `Dial` crashed every real node, because `core.New` dials before it returns. The simulator has its own dialer.
- An old controller reports no cluster version and does not know the action, so the client derives both the reminder and the refusal from status.
- The old binary's message after finalization calls the map corrupt. It cannot be changed, so the runbook quotes it.

## Dropping versions 2 and 3

Three of the known wrong answers existed only below cluster version 4, and about 35 gates kept those versions running. Only the previous release
must run beside this one, but every earlier bucket must open.

| Option | Verdict |
|---|---|
| Refuse an older map unless it shows all members dead | A cluster that crashed could never be opened, except by its old binary |
| Keep the old encoders until the members are declared dead | That keeps most of the gates, for a few seconds of each upgrade |
| Read an older map as version 4, and exit on meeting a running member of an older version before joining | Chosen. The first update stores version 4, and no other code knows the earlier ones |

One case remains: a new node that reaches the bucket, but none of a running older cluster's nodes, takes them for failed and stores version 4. They then
report a corrupt map, refuse writes and still flush, so nothing is lost.

The filter of reports went too. Every release ignores unknown members, so the golden test now requires only that the released ones are unchanged.
Two tests of segment expiry had run only with the pre-version-4 setting, so they had never tested what released clusters do; they now expect the retained segment.
The storage engine can still write tables of format 2, which the tests of their migration need.
