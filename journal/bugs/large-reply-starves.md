# Small replies starved a large one

Case `large-reply-starves`, reproduced by an independent model tester from the faults that this journal had recorded.

**Symptom.** While gets of 3 KB filled a client's link, one get of 8 KB had no reply in 20 s.

**Cause.** Replies of 4 KiB or more wait apart, so that acknowledgements can pass them. They were sent only when no other output was left.

**Fix.** Small replies pass a batch of large ones only until they have had as many bytes as that batch. The get now takes 0.3 s.

**Cost.** On a link that small replies alone would fill, large ones get up to half.

**Test.** `TestSmallRepliesDoNotStarveLargeOne`.
