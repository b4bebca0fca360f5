# The rebuild as a command

## Problem

The runbook's last repair was 40 lines of Bash, which had had six bugs: [revived deletions](../bugs/runbook-repair-revives-deletions.md), [reused revisions](../bugs/rebuild-reuses-revisions.md), dropped accounts that were
[intact](../bugs/rebuild-drops-intact-accounts.md), [empty](../bugs/rebuild-drops-empty-accounts.md) or [began like a byte order mark](../bugs/rebuild-drops-bom-account.md), and [a wrong check](../bugs/staging-write-refuses-rebuild.md).
It needed three clusters, deleted every account of one, and copied all data through one process.

## Options

| Option | Verdict |
|---|---|
| The same steps in Go | It would still copy 200 TB to repair one object |
| Follow the change stream from the backup's time | The lost object may be history, and the backup older than the retention |
| **Compare the revisions of each account, and write the differences into the one restored copy** | Chosen. The work follows the number of accounts and what has changed |

One copy had been rejected because a wrong name in a list could delete the backup's state. The command has no lists, and reads an account whole before it writes any of it.

Differences alone would keep the bytes of an account that was deleted and created again. So such an account is deleted first. At first that was inferred, [wrongly](../bugs/rebuild-removes-later-writes.md), if no record survived from the backup.

The destination's epochs must be far above the damaged cluster's, which also refuses one cluster as both, and the wrong order. An account that was written in the destination and is absent from the damaged cluster
stops the run before its first write: the script would have emptied an unrelated cluster that had once been restored.

The script's tests went with it. `TestRebuildKeepsAllThatDamagedClusterCanRead` has their cases, apart from the injected failures of the script's pipes.
