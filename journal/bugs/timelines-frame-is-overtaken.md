# Small replies overtake the frame of timelines

Found by an independent model tester of the clients, from a lead of a review.

**Symptom.** After 343 cold starts, a client on a congested link got revisions and appended keys with the previous timeline's ID. No such key existed, and a condition with such a revision failed.

**Cause.** A congested connection postpones every frame of 4 KiB or more, so that acknowledgements pass large pages. The frame of timelines reaches that size with 341 of them, and it applies to the replies after it.

**Fix.** That frame is never postponed. It may itself pass earlier replies, as it did while it was small: a new list only extends the old one.

**Cost.** Up to 48 KiB precede the acknowledgements once for each cold start.

**Test.** `TestSmallReplyDoesNotPassLargeTimelines`.
