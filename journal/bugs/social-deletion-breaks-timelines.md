# Deleting a user broke the example's timelines

Case `social-deletion-breaks-timelines`, found by an independent model tester of the clients.

**Symptom.** After a user of `examples/social` was deleted and created again, their followers got no new posts, and they still got those of authors whom they no longer followed.

**Cause.** One derived account held a user's timeline and their followers, although the followers derive from other users' records.

**Fix.** The followers have an account of their own, which outlasts the user. The other derived account also lists the followed authors, so that a deletion can remove
the user from their followers.

**Cost.** One more write for each follow. Followers that the earlier example derived are not migrated.

**Test.** `TestDeletionEndsOnlyTheUsersOwnFollows`. Its first version passed without the fix, because it consumed the follow only after the deletion.
