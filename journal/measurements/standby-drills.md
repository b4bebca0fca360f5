# Drills of a standby

## Method

A separate program ran real clusters by the manual, each pair in its own network namespace. 190 accounts each had one sequential writer: 150 in Go, 24 in TypeScript and 16 over HTTP. A write added 1 to a
counter and appended its sequence number, so its reply says how many writes precede it. Every reply was compared with the final records. Other clients probed each cluster alone, for a
success of the source that began after the standby's first.

## Bugs

Replication lost no write and applied none twice. The bugs were in what surrounds them: the first three each left two clusters that accept writes.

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
| A power cut of the source during a switchover took 585 writes, and the command said only that the standby had every write | The reports stay in the source, and `last_source_loss` ended with the standby's role | The map keeps it, and the command prints it |

`promote --force` with a token that lacks `stop` still leaves the source running. That is what the missing verb is for, so the operator's statement now covers it.

## Measurements

Three to five nodes on each side, on one machine with a load average of 70 to 120. The bucket takes 50 to 500 ms. Times are the command's.

| Drill | Result |
|---|---|
| Switchover, also into twice the shards, back again, and at 15,000 writes/s | 2.4 to 3.7 s |
| Forced, with the source's bucket killed, paused or emptied | 1.4 to 4.1 s |
| With a node killed or paused, all nodes of one side killed, or 8 s without the link or the standby's bucket | 1.7 to 11.5 s |
| Promotion after the source's end, also with 2 GB in 8,192 shards | 6.9 to 7.4 s, and the last 0.8 to 1.8 s lost, with reports |
| Three runs of 100 s with kills, pauses, partitions and power cuts on both sides | Equal records, and no byte of 2,258 deleted accounts in the standby's bucket or caches |
| A copy of 300 MB and a catch-up of 500 MB, by nodes with `--memory-limit 128MiB` | 27 to 30 s and 55 s, with at most 106 MiB resident |
