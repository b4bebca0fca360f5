# Uniform delays marked a node of a small cluster as degraded

**Found by** seeds 1076031453, 1076067070 and 1076071363 at `8a4c214c`, and again by seed 1000001269 at `6d5a4ee5`. A twentieth of the frames was delayed on all links alike.

**Cause.** The rule compared a member's delays in six samples with those of the others in the same samples. With three members the others have one link, so nine delays and none is chance.

**Fix.** The others' rate is at least that of the last 30 samples. A binomial bound on six samples was the first idea, but with three members even a fault of all links would not reach it.

**Cost.** For 30 s after stalls of other members, a slow one needs more delays to be noticed. A new controller has no such baseline in its first seconds.

**Test.** `TestUniformDelaysDegradeNoMemberOfSmallCluster`. The three earlier seeds were not replayed.
