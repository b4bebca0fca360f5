# A past export of an empty account changed from 200 to 404

**Found by** an independent model tester.

**Symptom.** An account's records had all been deleted, longer ago than the retention. Its export at a time gave no records. After one later write,
the export at the same time gave `not_found`.

**Cause.** Tables hold only an account's last revision. Once that was later than the time, only a row as old as the time showed that the account had existed, and
merges had dropped them all.

**Fix.** An account that had no records at the time gives `not_found`, whatever has happened since. That answer depends only on what the history retains.

The other consistent answer, an empty export, needs each account's first revision. That changes the format of tables, and existing ones could never supply it. Keeping one
tombstone for each account would keep a deleted key for good. Neither was built.

**Cost.** A past export does not tell an empty account from an absent one. An export of the present still does.

**Tests.** `TestPastExportOfEmptyAccountIsUnchangedByLaterWrite`. The storage model and the simulator used to allow both answers, and now allow one.
