# What `--declare-dead-after` counts as silence

## Problem

The flag declared a member dead once the map had shown it as down for the given time, and the controller had no report from it. Both
are opinions of one side of a partition. In seed 446607 two restarted processes could not reach the four running ones. They took the
map after the minority's 3 s, and 0.6 s later declared all four dead. The former controller reads the map every 4 s, so it said "ready"
and acknowledged writes until its stream was sealed. Seed 444193 failed the same check. In seeds 252989 and 355304 the sides of a lasting
partition declared each other dead in turn.

## Options

| Option | Result |
|---|---|
| Only a side with half of the nodes may declare | Not enough alone: the majority still ends a minority that flushes and answers through the bucket, for no gain |
| Take segments or stored answers as proof of life | Not built. An idle process writes no segment, and an answer is written once, so neither tells a later crash from life |
| Every process renews a lease every second | Not built. It doubles a loaded cluster's flush PUTs, and an idle cluster would never be quiet |
| **A process renews its registration only while the map shows it as down** | No request in a healthy cluster. Chosen, with the first |

## Details, each with a script in `scenario_declaration_test.go`

- **Silence is counted in the controller's own renewals.** By the clock alone, an outage of PUTs looks like the death of every member that is
  down, and the declaration is the first PUT to succeed afterwards.
- **A minority declares nobody**, even if it alone reaches the bucket. The majority may be running with unflushed writes. Down members count
  against it, unlike in the election. After the true loss of a majority, an operator must declare.
- **With the flag, every node polls the map**, every 2 to 4 s. Otherwise a node learns that it is down only from its controller, which may be a
  replaced one that has lost the bucket. That is 20 GETs a second for 60 nodes, by calculation.
- **The least time is 10 s.** A live process needs one poll interval and up to five requests before its first renewal is stored.

The timer also ran while a member that was down kept reporting, so one late report from an evicted node was its death. It now restarts with each report.

Four of the five scripts fail with every seed on the earlier code. The fifth shows that a silent pair is still declared.

## What remains

A process that is paused, or cut off from both its peers and the bucket, cannot be told from a dead one.
A [lease](../bugs/paused-replicas-declared-dead.md) keeps it from serving afterwards.

That lease, the polls of every node and the count of half of the nodes were later replaced by [one lease](one-lease.md).
