# Links that are slow but not silent

## Problem

After 20 of 60 machines died, 24 shards with the same owner and followers took no write for up to 17.9 s, while status called them
`serving` ([promise check](../measurements/promise-check.md)). The logs showed only that one machine fell silent twice just afterwards. No fault of the
simulator or the checker limited bandwidth, so a million seeds had said nothing about it. Reading the code gave three defects:

1. **Starvation.** Owners that waited for a full link were woken in the same order each time, and the first sent until the link was
   full again. One busy shard took the whole link.
2. **An unbounded queue.** The owner accepted writes until its buffer of hundreds of megabytes was full. Each waited behind all earlier
   ones, and timed out.
3. **No detection.** Any frame counted as a sign of life, and heartbeats passed the entries that waited in their logs.

A new scenario, `slow-links`, caps an owner's links at a quarter of their traffic. On `4bfab77` its three phases left 22, 5 and 23 shards
unwritable for as long as the cap lasted, 40 s and once 115 s. It also found a fourth defect: late heartbeats set the node's cluster
time back, and after 80 s it refused valid request IDs as too far ahead. The original run cannot be replayed, so these defects match
its symptoms, but are not proven to be its cause.

## Choice

- A full link serves its shards round-robin, 32 KiB at a time.
- A shard refuses writes while an entry has been uncommitted for a second.
- Heartbeats echo each other. A link is slow if the echo takes a second, or if entries wait that long for it. The one-way delay,
  as the excess over the least recent difference of the two monotonic clocks, says which direction is at fault.
- The controller evicts a member that has had slow links to two peers for 3 s, and keeps it out for 20 s. If more than one member in
  20 would have to go, it evicts none.

The three phases then took 4.7, 4.7 and 4.9 s. The parts were not timed apart.

We did not treat a slow link as suspected. Under a general overload every link is slow, so every shard would refuse all writes and the
controller would evict node after node.

## Wrong guesses

The simulator's new throttle fault found all but the first and the last of these, which separate machines showed.

| Version | What happened |
|---|---|
| The stall was one TCP retransmission backoff, since 12.6 s is the sum of six | A silent link is suspected after 1 s, and none was |
| Keep three members up | A three-node cluster never replaced its slow owner |
| The controller evicts before it reviews down members | A slow controller took itself back in the same decision |
| Peers get the map from the controller | A slow controller's last map took too long. Nodes now read the bucket while that link is slow |
| A threshold of 1.5 s | Refusals hold the queue near 1 s, so the link was slow only at times |
| Heartbeats alone | With small socket buffers the queue is in the log, and heartbeats were on time |
| Each node reports a link for 5 s after it was slow | A node was evicted after its fault had ended, just as two others died, and a shard waited |
| The 20 s are the member's readmission delay | It stayed out although it was the only possible follower |
| Silent links are left to suspicion | A link that passed only the first frames of each connection was never suspected for 3 s |
| Any slow member is evicted | A new cluster waited 20 s for a member that held nothing |
| A slow link counts against both ends alike | With 20 of 60 machines capped, healthy nodes with several capped peers were evicted, 10 at once, and 8 shards waited |

The throttle also exposed an older defect. A node went on sending on a connection whose close it had never seen, while it heard the peer
on newer ones, so its own silence timeout never replaced it. It now also reconnects when the peer has not heard it for 3 s.

## The cure was worse, with default memory

Earlier runs on separate machines had `--memory-limit 2GiB`. With the default 6 GiB, `d8afbfb` broke P5 twice. At the spike, the hottest
shard's new owner was evicted as slow while its followers caught up. Its successor had skipped to the durable point, and fetched the
missing log for 31 s. After one of two feeds died, all 4,096 shards checkpointed at once to close their followers' gaps. The survivors,
at 99% CPU, were marked down 12 times in 22 s, each time in favour of followers with gaps, and 184 shards took 15 to 41 s. Four changes
followed. Together they left 68 s and 32 s, because the main cause was the clients' [retries](client-retries.md#a-retry-budget). We kept them, and
also spare slow members for 8 s after any eviction:

- A shard is checkpointed at 48 MiB, so no takeover grows with the node's memory.
- Checkpoints that are not urgent have about 16 MiB in flight on a node.
- An owner reports each follower's gap. The follower without one succeeds it, and a slow owner stays if neither can.
- The share of members that may be evicted fell from a sixth to a twentieth.

With a retry budget, `63b403a` still left the hot shard unwritable for 49 s. Every cascade began with the eviction of an owner that was
acknowledging 10,000 writes a second, so a member that acknowledges 1,000 a second is now spared. The recoveries that followed downloaded over
1 GB for a log of 48 MiB. A fetch was repeated every 300 ms although its reply was only late, and a moment's suspicion of the source sent the
recovery to whole streams. A fetch now waits 2 s, a suspected source 4 s, and a stream is read backward only as far as the checkpoint.

`fc669e0` had no slow eviction left, yet each owner of the hot shard still fell silent within seconds. Our guess was merges, which could start
440 MB of GETs at once. With 64 MiB in flight, and none for 30 s after a takeover, `c373c5b` had no cascade in its one run. It still breaks
P5 when a feed dies: 98 shards took up to 29.7 s. Of the 167 shards that status showed recovering after 14 s, 72 had the hot shard's owner.

[Overload](overload.md) has the causes that remained. Not tried then: giving the successors of a dead node shards by measured load, a connection of their own for heartbeats and start entries, and
serving writes before a gap is fetched.

## Eleven seeds in a million

At `6623aa3`, 11 of the seeds 1 to 1,000,000 failed, all by P5. Any change moves the seeds, so each cause got a directed test. To see whether
a class was gone, I used an uncommitted schedule with 2 to 6 s of faults and then a lasting throttle, mostly on an owner that is the controller.
It failed about 100 times as often.

| Seeds | Cause | Change |
|---|---|---|
| 176634, 221823, 230136, 258754, 385261, 385865, 476937, 846680, 885456 | The throttled owner was the controller. As the only watcher of some members, it marked them down and up for its own silence. Each time restarted the 8 s in which slow members were spared | Another eviction lengthens a slow member's timeout from 3 to 8 s, and never restarts it |
| Three of the biased schedule | A member was evicted up to 2 s after its fault had ended. For 20 s it then held the one place that a small cluster has for slow members | A held member makes way for a later eviction. It also returns if only two members are up and their link is slow |
| 971819 | The controller was dead, but a throttled connection delivered its queue to the first standby for 15 s more. All others reported to that standby, which went on following the controller | A process acts if most members report to it, whatever it hears itself |
| 389988 | An owner and a follower died silently. 0.3 s later a new controller with the quorum policy took the shard's witnesses | The check; see below |

The queue in 971819 outlived the fault, apparently because the simulator does not lift a throttle from a connection that its sender has closed.
A paused process's socket buffer behaves alike, so the simulator stays as it is.

No controller can avoid 389988, because the deaths can always precede the map's PUT by an instant, and the guarantees say that such a pair
stops a quorum shard. Seed 498247 at `4d000f9` was the same race: a third node of six was suspected first, and five nodes have no witnesses.
The simulator still silences the same nodes and keeps the same 15 s. It restarts the two after 2 s only if a map has meanwhile taken the witnesses of a
shard that has them as its owner and a follower. That map must show both as up, and have the quorum policy or fewer than six available nodes.

| Biased schedule | Failed seeds |
|---|---|
| `6623aa3` | 23 of 20,000 |
| The timeout is never restarted | 3 of 20,000 |
| A held member makes way | 2 of 80,000 |
| Without my underflow (below) | 0 of 80,000 |

| Wrong guess | What happened |
|---|---|
| Reconnect when no echo has come for 5 s, which drops a dead process's queue | In `OverloadEvictsNoNode`, 4 of 9 overloaded nodes were marked down |
| A member's write count only rises | Reports are reordered across reconnections. The unsigned difference made a stalled owner look busy |

Clusters of 300 nodes report every 2 s, and a link was slow for 1 s. A report now lists each link that was slow during its interval.

### One rule for eviction

I looked for one rule in place of the five exemptions, and merged only two. A member that accounts for slow links is evicted once it has
acknowledged under 1,000 writes a second for 3 s, or for 8 s if load explains it: it was busy, or another member was just evicted. The rate is now
taken between reports. As an average over the whole slow period, a minute at 10,000 writes a second spared a stalled owner for nine more.

The limit of one member in 20 and the two checks of the successor remain. "No commit progress" alone would evict a new owner that is catching up,
which began the cascades above. The bytes that a slow link carries might tell overload from a defect, but only separate machines could set
that threshold, so I did not build it. None of these changes was measured there.

## Long runs

Seeds 1 to 1,000,000 pass at `e95f9ef`. A failed controller whose queued frames still reach most members is replaced only when those queues have drained.

On real processes, four `random` runs of 15.5 minutes pass at `2871f1b`: seeds 1 to 4, one with two feeds and one under `quorum`. Four at `fc669e0` had each
missed the 15 s bound once, in the same half minute, in which we had also started a 60-node run and the simulator on that machine.

The eight 60-node scenarios of the [fault figures](../measurements/first-version-figures.md#failover-on-one-machine) pass at `e95f9ef`, with
`--preallocate --memory-limit 700MiB`. With default flags, `backlog`, `correlated-loss` and `last-holder` had failed their time bounds at `c373c5b`, each
from before its first fault. A profile showed the kernel clearing fresh pages, at 5 s a GiB, and `4bfab77` could not hold 60,000 writes/s with no fault there
either. They were not repeated with default flags. Preallocation of untouched memory once outlasted the start timeout, so the memory is now touched first.

## One graph

Five rules evicted a member: majority suspicion, a broken link, a common end of broken links, a stalled bucket and slow links. The third only
repaired the second, which spared the controller and saw only members that were up. The last four are now one. It takes members out of the graph of
bad links, the one with the most first, until no link is broken and nobody has two slow ones. A member that stays in that set for 4 s is evicted, even the controller.

| Before | Now |
|---|---|
| Delays of 3 s and 8 s, and breaks of up to 4 s | 4 s for all |
| A readmission delay that doubled, and a hold of 20 s with two exceptions | Readmission after 0.5 s, into a quarantine of 20 s. A quarantined member fills any role that no other can, so no exception is needed |
| Exemptions for a member without shards, and for followers with gaps | None. A gap is backfilled, or read from the bucket |
| Slow links count only if one member in 20 explains them, and not for a member that acknowledges 1,000 writes a second | Kept, because the cascades above began without them |

The slow-link, overload and cut-off-controller scripts pass unchanged. Capped links were not measured again on separate machines.

### A quarantined follower

Seed 416680: in a cluster of three, an owner's links carried 1,000 bytes a second, and it stayed for over 15 s. One follower had just
returned from an eviction. The graph left out the links of quarantined members, on the assumption that they have no roles, so the owner had only one
slow link for those 20 s. The graph now asks the map whether the member has a role.

### A member without the bucket

Seed 1000059627 at `df727ed`: an owner that was also the controller lost the bucket, and its shard took 16.2 s. The 6 s before a node reports a stall and the
4 s of the one rule ran in series. A stall now needs 2 s more. No delay at all would evict the first nodes to notice an outage of the whole bucket, and the
last to notice its end. The latter keep their 4 s, because stalls do not count for 2 s after half of the members had one.

## A large frame is not silence

The test that a general overload evicts no node ran one seed, and 12 of 70 others failed it. A frame that needs over a second on its link made the
sender silent, and so suspected. Suspicion counts as a broken link, for which there is no budget of evictions. The same made a slow owner's second
link broken instead of slow, and the cover then chose its other end: 2 of 20 seeds kept that owner for over 7.5 s.

Treating a suspected link as slow while the cluster is overloaded was rejected, since it would leave a real partition unhandled during an overload. Now each read that
adds to a frame counts as a sign of life, and the simulator's throttled links deliver such reads. Both tests pass 40 of 40 seeds.

### Blocked links

An independent model review found the price. Two owners of seven whose links carried 300 to 25,000 bytes a second, with values of 30 KB, used to be suspected, and no shard waited
over 5 s. Now they were merely slow, and exceeded the budget of one member in 20, so most runs had a shard without a write for 30 s to all of their 45 s.

| Option | Longest time without a write, with two or three such owners |
|---|---|
| Parts count as life for only 3 s after a complete frame | Up to 23 s if frames took over 4 s, and 45 s if they took 1 to 3 s |
| Evict for blocked links if the cover of the slow ones leaves none | 31 s, because the cover leaves single links |
| Evict for blocked links if at most half of the members cover all slow ones | 7 s in 80 runs. Chosen |

A link is blocked while it has delivered only parts of one frame for a second. The rule thus evicts only members that suspicion used to evict. The overload test passes 100 of 100 seeds.

## A sample that never expired

In seed 1060051688 at `05d5e7ae`, a node's links were throttled just after it had taken over 16 shards. Those takeovers made it count as saturated, and its next report waited 8 s on the same links, so it was
spared until then and missed P5. A sample now counts for 4 s. `TestSaturatedMemberIsNotSparedOnceItsReportsCease` covers it.
