# A consumer hung after a restart of all nodes

Case `follow-hangs-after-restart`, found by an independent model tester of the change stream, rollback and import.

**Symptom.** `qshard changes --follow` printed nothing more, and no error, if its last routes named no owner for any of its shards.

**Cause.** The consumer sends nothing for such shards, so the dispatcher saw no waiting call and ended its search for routes after 3 s.

**Fix.** The consumer asks for a revalidation of the routes for as long as one of its shards has no owner, as the TypeScript client already
did. An endless search in the dispatcher was not chosen: idle clients would dial forever, and a silent source would still go unnoticed.

**Cost.** A few small requests a second for each consumer, while a shard has no owner.

**Test.** `TestConsumerWithoutOwnersOutlastsRestartOfAllNodes`.
