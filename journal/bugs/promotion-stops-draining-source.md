# A promotion without force stopped a healthy source

Case `promotion-stops-draining-source`, found by an independent model tester of standbys, who also saw it after a standby's restart without its token file or CA.

**Symptom.** A drill repeated `promote` while the source drained or restarted a node. One request passed the check, and the source stopped for good.

**Cause.** The check took one answer, and anything but a wholly serving source for its end: a shard between two epochs, or an error of the standby's own configuration.

**Fix.** The source says whether its unavailable shards are all recovering by themselves, which counts as serving. The standby asks at least twice and for at least 3 s, and one
answer of a working source refuses the promotion. That also covers a change of the source's controller, and mostly a source of the previous release, which lacks the new field.
Of the errors, only silence and another cluster at the endpoints count as an end.

Repeating the question alone was not enough: a drain of many shards always has one between epochs.

**What a second tester found.** Two more states passed for an end, and left two primaries. With `--force`, a standby without its CA or token file sent nothing and went on: that is now refused.
A source whose nodes had restarted during an outage of its bucket answered 503, took no stop, and served again later. The check now asks each HTTP endpoint, and needs `--force` if one is starting.
[`--force` is now refused too](forced-promotion-misses-starting-nodes.md). After a forced switchover without the bucket, a node's welcome also lacked the stop, so `status` could choose the source.

**Cost.** Without `--force`, the check takes 3 to 6 s instead of up to 3 s. A recovery that never ends needs `--force`.

**Tests.** `TestHandover/drill`, `TestHandoverIsCheckedBeforeAnythingStops`, `TestOnlySilenceShowsThatASourceHasEnded`, `TestStopCheckTellsStartingSourceFromEndedOne`, `TestWelcomeNamesStopThatTheMapLacks`.
