# A promotion left a reachable source running

Case `promotion-leaves-source-running`, found by an independent model tester of standbys. A review added a source without owners, and a token without `stop`.

**Symptom.** With PUTs of 5 s in the standby's bucket, `promote --force` exited with 0 and the source never got a stop. Both clusters accepted writes, and the new primary
lacked 20 s of flushed ones.

**Cause.** Only a shard's pull carried the stop, and a node without capacity sends none. Nor does it for a source shard without an owner. The 3 s after which a promotion gives up
on a shard were plain elapsed time, so the standby's own slowness counted against the source.

**Fix.** During a promotion each node of the standby sends a request without cursors to every node and endpoint of the source, again and again. The previous release already stops on it.
A shard is given up only on evidence: 3 s of pulls that gave nothing, or 3 s in which its owner answered none of those requests. One observation counts for at most 1 s, so a
pause of the standby's process is no evidence. Nor is a refusal for overload or of the credentials, which shows a node that runs and has not stopped.
`promote --force` now asks the source too, and is refused if that refuses the credentials. It used to succeed and leave two primaries.

| Option | Verdict |
|---|---|
| Pull without capacity, and drop the reply | Up to 96 replies of one large write each, on a node whose memory may be full |
| Count only pulls that have failed | A silent node fails a pull after 4 s, and a pause of the standby fails one too. Two failures would take 8 s |
| Keep `--force` with a token that lacks `stop`, as a drill | The flag says that it stops the source, and the standby knows that it cannot. A drill can block the link |

**Cost.** A promotion waits for the standby's bucket while the source has entries for it. `promote --force` takes 3 s longer beside a silent source. If a running source refuses the
token, the operator must correct that, or end or cut off the source's nodes.

**Tests.** `TestHandover/no-capacity`, `TestHandover/interrupted`, `TestOnlySilenceShowsThatASourceHasEnded`, `TestOnlyATokenWithTheStopVerbStopsTheSource`.
