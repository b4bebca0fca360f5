# Refills of heads loaded large values only to discard them

Case `large-value-refills-exceed-memory`, found by an independent model tester of [the previous fix](refills-exceed-memory.md).

**Symptom.** Sixteen accounts with records of 300 kB deleted their newest ones, and a node with a small disk reached 194 of 128 MiB.

**Cause.** Each of 16 parallel refills read a page of up to 4 MiB, and only then found it too large for a head.

**Fix.** A refill first reads the keys, which give the values' sizes, and ends at 64 KiB. The case's peak is 103 MiB, as before the deletions.
That alone did not help tables of version 2, whose keys are beside their values, so the read also plans only 64 KiB ahead.
So does the read of the values, which otherwise fetched large overwritten ones (case `overwritten-value-refills-exceed-memory`, from a tester of this fix).

**Cost.** A refill can take a second round of GETs.

**Test.** `TestRefillEndsAtValueThatExceedsHead`.
