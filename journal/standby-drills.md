# Drills of a standby

## Method

A separate program ran real clusters by the manual, each pair in its own network namespace. 190 accounts each had one sequential writer: 150 in Go, 24 in TypeScript and 16 over HTTP. A write added 1 to a
counter and appended its sequence number, so its reply says how many writes precede it. Every reply was compared with the final records. Other clients probed each cluster alone, for a
success of the source that began after the standby's first.

## Bugs

Replication and the switchover gave no wrong result. The bugs were in what surrounds them: the first three each left two clusters that accept writes.

| Found | Cause | Change |
|---|---|---|
| `promote` without `--force` succeeded beside a healthy source, if the standby's token lacked `stop`. The refused switchover even suggested it | The check took any error for the source's end | A refusal of the credentials shows that the source runs, and refuses the promotion |
| A source that the promotion had reached served again: one whose nodes had no lease meanwhile, and one with `history-retention=0` | A node took the stop only from a pull that it could answer | A forced stop needs only the right cluster ID |
| After a switchover, `promote` succeeded on a second standby | A stopped source counted as ended, whoever had succeeded it. A promotion that replaced a switchover had no check | Both are refused without `--force` |
| That second standby stayed `following`, with a lag of 0.5 s and no problem | It did have all of its source's writes | Once a shard has them it stops, which raises the alert. It can still replace a successor that is lost |
| `Rollback.CheckLosses` panicked after a switchover into more shards | It looked up the new cluster's shard among the source's positions | A rollback keeps its shard count, and its check fails once the client has moved |
| The new primary accepted a step of a rollback that began on the source | The state had log positions, but no cluster. The two attempts gave conflicts, and overwrote nothing | The state names its cluster |
| After a switchover, every new write got `request_expired` | A client's clock was 55 s ahead just before the copy, and the horizon lies above the newest ID that tables hide | The check refuses a horizon over 10 s ahead. A promotion cannot wait, and keeps this outage |
| With the source's bucket emptied, `switchover` passed its check and then waited | The bucket answered the probes, but no map could be stored | A map fault counts as an outage of the bucket |

`promote --force` with a token that lacks `stop` still leaves the source running. That is what the missing verb is for, so the operator's statement now covers it.
