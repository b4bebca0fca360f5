# Which witness fragments end a recovered log

## Problem

A follower crashes, and a write commits on the owner, the other follower and two witnesses. Then those two replicas crash. The
witnesses still ran, and had even stored the write in the bucket, but the recovery dropped it with a loss report. It counted a fragment
only with a follower's log. A backup of the same bucket had the write, because it had a second implementation of the choice.

## The rule

`quorum.ChooseEnd` is one pure function of positions, which recovery and backup both call. Its inputs are the highest durable point `d`
(or checkpoint), the ends of all known logs (answers and streams), and the witness fragments `(b, f]`. A fragment **links** if

1. `b.index <= d.index`, or
2. a known end `p` has `p.index >= b.index`, and the epoch of `b` or of `f`. The end of a linked fragment is a known end. Or
3. a follower's log of its configuration is known. P1 rests on this case, which is the old rule. The follower has acknowledged the base, but its end can be in an epoch
   between those of `b` and `f`. If the chain has a gap all the same, the bucket has lost a segment, and that stays an error.

Cases 1 and 2 do not apply beyond the last position of a later loss report. A backup has the streams' entries, so it also passes each base
that it finds there as a known end.

The log ends at the highest known end. The rules for sufficient answers and for loss reports do not change.

## Safety argument

*More ends never lose a committed entry.* Each position names one entry, and so one chain. The owner of an epoch holds all that was
committed before it, except reported losses. So the chain of any real entry at or after a committed entry `x` contains `x`, wherever that
entry was found. The old end is among the candidates, so the new one is at or after it. For the same reason an end in epoch `e` still
makes the answers of configurations before `e` unnecessary.

*A linked end can be assembled,* so rule 8 (never a lower end) blocks no shard. Only an `f` above `d` matters. The witness holds `(b, f]`.

1. A durable point is committed and flushed, so it is on the chain of every later position, `f` included. `b` is on that chain too, at or
   before `d`, so the streams and tables hold it.
2. All entries of one epoch, with their predecessors, are one owner's log. If `p` has the epoch of `b` or of `f`, then `p` and `b` are both
   in that log, and `b` is at or before `p`. The holder of `p` supplies its chain back to a durable point.

If the witness fails before the fetch, the recovery discards all answers and starts again, as for any other source.

*Comparing `b` with the highest end is not enough.* That was the first guess. A base can be an inherited entry (3, 7) that only epoch 5
committed, while a stale owner of epoch 4 has flushed (4, 6). Then (4, 6) is the highest end and is after the base, but its chain lacks the
base, and the recovery would fail forever. Ends of an epoch strictly between those of `b` and `f` therefore prove nothing, and are not used.

*A fragment that does not link* has a base above the durable point. Both followers and the owner acknowledged that base, and all three
died before its flush. P1 permits that loss, and a log has no holes, so the later writes go too. Witnesses are therefore not P1's
acknowledging replicas.

*A reported loss is final.* The first draft let a witness that was silent in one recovery supply the write to the next, if the epoch between
them left no entry. An independent model review showed the cost: clients have seen the write absent, and a change cursor from that epoch would
skip it with no report. The same review found that case 3 is not implied by the others, as the draft claimed.

## No added wait

With three dead replicas a recovery still needs no witness. One that is up has had the usual query while the streams were sealed. It is
awaited only while it is not suspected, and within the recovery's first second. Once the seals show a possible loss, the stored answers of the
other witnesses are read beside the manifest, with one GET for each process. A clean restart sends none of those.

## Options

| Option | Result |
|---|---|
| Hedge from the durable point, so that every fragment links | Hedged bytes rose from 2% of the appended ones to 17-59% |
| Assemble each fragment, and fall back to a lower end | Exact, but the choice needs the entries, and so memory and stream reads, and rule 8 gets an exception |
| Link by positions | Chosen. Hedges are unchanged |

## Checks

A randomized model of one shard ran cases 1 to 3, without the limit at a reported loss, for 8.3 million schedules. In about 200,000 of them a fragment
that only cases 1 or 2 link became the end. No chain was incomplete. Two variants reached the model's one known violation, which takes three false declarations
of death and no fragment. The model did not find the counterexample to the first guess in 2.9 million schedules, so a unit test holds it.

The change shifted the timing of a simulated restart with lowered memory limits, which exposed an unrelated fault. A follower evicted durable entries only at the
end of an iteration, and one iteration brought six whole logs. It now evicts after the append that makes its measurement stale.

Two random seeds later reported a start without enough answers. In both, a follower had answered an earlier epoch of the new owner and then crashed, so the recovery
sealed three replicas and waited for no witness, as the rule says. The simulator had counted that follower as a survivor. It now does so only while the stream has no seal
by another process, and it also requires the witnesses after a follower's clean stop. `TestScenarioAnswerOfCrashedFollowerAwaitsNoWitness` has the schedule.
