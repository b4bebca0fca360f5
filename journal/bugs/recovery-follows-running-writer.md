# A recovery followed a running writer's stream

Seed 1090003127 of the simulator found it, at `2d609c47`.

**Symptom.** After all faults had ended, a shard was still recovering 15 s later. Its owner had made 38 GETs in sequence, of consecutive segments of one stream.

**Cause.** A read that reuses an [early listing](seal-previews.md) passes the later segments with a GET each, until a slot is free. That was written for dead processes.
But a recovery also reads the stream of a process that is only down. This one stored 2.5 segments a second, as fast as the GETs passed them.

**Fix.** After four segments the read lists the stream again, and ends where that listing does. The seal already did so.

**Cost.** A LIST and two GETs for a listing that lacks four or more segments.

**Test.** `TestReadFromListingDoesNotFollowRunningWriter`. With only this change the seed passes.
