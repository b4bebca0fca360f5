# A long name stopped the example's consumer

Case `small-cases social-long-follower`, found by an independent model tester who followed the other testers' leads.

**Symptom.** A follower with a name of 513 bytes made every run of `UpdateTimelines` fail at the same change.

**Cause.** The example used names as keys, which have at most 512 bytes. It also put a prefix before names that may already have the greatest length.

**Fix.** Derived accounts and follower keys use the SHA-256 of the name.

**Cost.** Timelines that an earlier run of the example derived are no longer read.

**Test.** `TestFollowerWithTheLongestNameGetsATimeline`.
