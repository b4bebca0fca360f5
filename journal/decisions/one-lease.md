# One lease, and when a process may be counted as dead

## Problem

A recovery needs no answer from dead replicas, so their confirmations no longer fence an owner. Something else must have stopped that owner before
the map shows it as dead. The release had two leases and three detectors for that, and these holes:

- A majority without the bucket renewed its own lease, and an operator's declaration applied anyway. It then served stale reads.
- `--declare-dead-after` had a second lease from the bucket alone, which stopped all reads in an outage of the bucket.
- With half of the nodes down, the others had no majority, and stopped when GETs took over 3 s.
- An equal node ID and address proved death at once, although two machines can have one address. That gave a stale read without any declaration.

No timer closes the first hole. A majority without the bucket sees the same in an outage as after its declaration, and must serve in the outage.
So the declaration has to be refused.

## Rules

The **quorum** of a map is its members that are up. More than half of them are a majority.

1. **Confirmation.** Version V is confirmed at time t if a read of the bucket that began at t found no later version, or if a majority of V's quorum
   had no later version at some time after t. The evidence for the second is a heartbeat that echoes one sent at t. Heartbeats pass a confirmation on, with its age.
2. **Lease.** A process gives results for 4 s after the confirmation of a version V, if a map of version V or later shows it as up, and it knows of no later map that does not.
3. **Earlier quorums.** An update that changes the quorum adds the previous one to the map, with its last version. The controller removes a voter from such
   an entry once the voter has announced a later version or is dead, and removes the entry once the rest is no majority.
4. **Declaration.** A process is *fenced* 5 s after a map that shows it as down and has no earlier quorum, if all maps since show it as down. A process that skips a version starts the 5 s again. `declare-dead` and
   `--declare-dead-after` apply only to a fenced process. `declare-dead` is refused while the voters of an earlier quorum that are down are a majority of it.
5. **Statement.** `declare-dead --force` states that the process has ended. It applies after 5 s of being down.
6. **Address.** A new process with a member's node ID, IP address and port proves its death only if both have the same boot ID and network namespace.
   Otherwise it counts as a statement: the member is committed as down, and is dead 5 s later.
7. A member that was replaced or drained, and that no shard needs, is dead only once a stored map shows it as down, and no earlier quorum has it as a voter.

## Why a fenced process gives no result

Let D be the first of the unbroken run of versions that show p as down, and F ≥ D one without earlier quorums, stored before time T. The update that
marks p dead replaces a version of that run, at T + 5 s or later. Every map that shows p as up is therefore before D, and p's lease rests on a confirmation (V, t) with V < D.

- If the bucket gave it, t precedes the commit of D, and so T.
- If a majority gave it: p left the quorum at D, so V's quorum became an entry at D or before, with a last version of at least V. F lacks that entry. So before T, enough of its voters had
  adopted a later version or died that the rest is no majority. Every majority has one of those voters, and its echo dates from before its adoption or its end. So t < T.

Passing a confirmation on changes neither V nor t. The lease ends by T + 4 s. The last second covers the drift between two clocks. A lease counts on the monotonic
and on the wall clock, whichever has advanced more, because the first stops while a machine is suspended.

The argument needs that a dead voter echoes nothing. That holds after a proof by address and a true statement. We assumed it for a clean stop too, until a seed
showed a process that ran on for 8 s, because the reply to its seal was lost. It now withdraws its vote before it sends the seal, and leaves itself out of its own majority.
It still passes confirmations on. At first it did not, and an independent model review stopped the controller and both standbys of 24 nodes in an outage of the bucket: only those
three had links to a majority, so the owner's reads ended. A node of the release ignores the withdrawal, and takes no confirmation from such a process. A member that rule 4 or rule 7
marks dead is a voter of no remaining entry, and of no later quorum.

**Why the map stores earlier quorums.** The current map does not tell which majorities exist. Two of three nodes can be cut off, and the cluster can then grow to nine.
Seven of nine adopt the map that shows the two as down, but in their own map the two are a majority.

**Why members that are down do not vote.** Any definition of the quorum is safe, since the declaration checks the same one. With this one, the nodes that remain after a
failure of half of the cluster have a majority again, and need no fast GETs. The price is a refusal: if those nodes fail too and the others return, only `--force` applies.

## What a statement assumes

A statement needs no quorum, so that a cluster can restart after a reboot or the loss of most nodes. If it is false, the 5 s still fence a process unless a majority of some map that it may
hold has missed the later maps for over 1 s. After many failures such a majority can be one or two processes. A false statement also removes a voter, and so voids the proof for later declarations of others.
For rule 6 all that takes duplicates of the addresses of processes in a majority that is cut off from the bucket and from all other nodes.
Machines that were resumed from one memory snapshot share a boot ID, and so [still need unique addresses](../bugs/clone-proves-original-dead.md).

Two earlier rules stay for that case alone: a majority that was paused reads the map before it confirms itself, and so does a process that suspects a member. The plan was to delete both.
An independent model review showed what they still cover: two of three suspended machines that resume after their replacements have taken their addresses.

## What cannot be fixed

**The unflushed writes of holders that are declared dead.** Compare a run in which all holders of a write are paused with one in which they are destroyed. The other nodes and the bucket see the
same in both. Whatever lets the shard serve again in the second does so in the first, without the write. Only a flush before each acknowledgement avoids that.
So the default is to wait, `--declare-dead-after` stays off, and a declaration that may have lost a write records a loss report.

**A silent majority needs a statement.** `--declare-dead-after` used to recover a cluster whose nodes had all restarted on new addresses, because its second lease had ended by then.
That lease is the one that stopped reads in an outage, so the two promises exclude each other. While the entry of such a majority remains, no declaration without `--force` applies to a member that
went down later, since a voter could pass its confirmation on. The refusal names the majority.

**A lease without a majority and with GETs of over 4 s.** That state lasts until one update of the map has marked the silent members down.

## Options

| Option | Result |
|---|---|
| Count the adopters in the current map only | Wrong after growth, as above. It is all that version 4 can do |
| One number in the map: the smallest majority that any member may hold | Safe, but one node that stays down since the cluster had three refuses every later declaration of two |
| Block only the declarations of an entry's own voters | It needs confirmations that count only at exactly one version. Each new map would then need three heartbeats or a GET from every node |
| Let the controller decide from its links, and store nothing | Only it could refuse, while the client asks every node. A new controller would start again |
| The earlier quorums in the map | Chosen. Every node derives the same refusal from the map alone |

## Cost

An entry has 8 bytes for each voter, and normally lasts for one version. Its removal shares an update with the durable epochs of the same failover, and otherwise waits 1 s for one. A declaration
right after a failure takes that much longer. In the simulator, with 6 nodes and 500 ms for every bucket request, a reboot of all nodes takes 13.5 to 13.6 s. Six real processes on a busy machine, with the S3 stand-in's default latency, were
writable 7.0 to 7.4 s after a kill of all, and 11.8 to 12.2 s if they then saw another boot ID, in three alternating runs each.

With 2 s PUTs the wait breaks P5. Three replicas of six real processes were writable after 13.2 s in the same network namespace and 18.7 s in a new one, and all six after 22.6 s in new ones, in one run each.
The 5 s overlap the start of the new processes, but not the recovery, which seals the old streams and so must follow the death. Starting it sooner would need owners that recover but hold their results until the leases end.

Removed: the second lease and its margin, the poll of every node that it needed, two rules that evicted owners whose GETs were slow or failed, the lease in registrations, and the count of half of the nodes.
The black-box checker no longer permits any stale read after a declaration.

## Wrong steps

- Finalization restarted the 5 s of statements too. Seed 1733 then missed the 15 s after a cold start on swapped addresses.
- The first test of duplicate addresses passed without the fix, because the simulator closed the first process's connections when the second took its address. Its mutations showed that.
- Status named a silent majority only while a shard waited for it. An independent model review drained four of seven nodes and then powered them off together. They stayed in the cluster,
  `--declare-dead-after` no longer applied to anyone, and status advised another drain. The majority is now a problem of its own.
- The plan counted only dead members out of the quorum. That leaves half of a cluster without a majority for as long as nobody declares the other half.

## A declaration of a process that returns

A node holds a declaration until its own maps show the process as fenced, and dials the process meanwhile. No report has carried the declaration until then, so a refusal, or a reply that it was dropped,
is final without an update of the map. That also covers a process that was replaced, which no map shows as up again. The controller checks the fence again, because a report can be old.

## Cluster version 4

Its map cannot store earlier quorums or boot IDs, and a controller of the release applies any declaration after 5 s. Until `finalize-upgrade`:

- The quorum is the release's: every node that is not both dead and drained.
- `declare-dead` is refused if the members that are down are a majority of the current map. An equal address is proof.
- `--declare-dead-after` declares no process of this build. Its registration announces a lease without an end, which the release's controller waits for, and this build's controller declares nobody.

The first map of version 5 has the last quorum of version 4 as an entry. Quorums before that one are unknown.
