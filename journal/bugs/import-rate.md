# A low `--rate` did not slow a short import

Case `small-cases import-rate`, found by an independent model tester who followed the other testers' leads.

**Symptom.** 100 lines at `--rate 5` were written at once.

**Cause.** The limiter's burst was a full batch of 128 lines, whatever the rate.

**Fix.** A batch and the burst have at most 200 ms of the rate, and at least one line.

**Cost.** Below 640 records a second, one account's lines take more and smaller writes.

**Test.** `TestLowRateBoundsEachSecond`.
