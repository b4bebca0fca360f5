# A pushed update before the first routes

Found by simulator seed 4103729, one of 20,000.

**Symptom.** A new Go client closed its connection with "the update of the routes has another base". It would then have reconnected.

**Cause, from reading.** The client had given up on a subscription, and so dropped its reply. The node then pushed a difference from the routes in that reply, which is an error only for a client without any.

**Fix.** Such a client ignores pushes, and goes on asking. The TypeScript client already treats them as announcements.

**Test.** `TestClientWithoutRoutesIgnoresPushedDifference`. The seed passes with this change alone.
