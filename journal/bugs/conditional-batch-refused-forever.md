# An idle cluster refuses a write with many conditions

Case `conditional-batch-refused-forever`, found by an independent model tester of the storage engine.

**Symptom.** On 128 MiB nodes, every attempt of one write with 500 conditions on uncached records got "too many reads wait for the bucket".

**Cause.** The lookup runs in 16 parallel parts, and the memory limit and the share of cold reads treated each as a read of its own. They refused each other. Reads of the past divide their lookups in the same way.

**Fix.** The parts share one record of their usage, and are admitted together. So that they cannot hold 16 times as much as one read, each drops what exceeds its share between two lookups, if the pool is full.
Dropping within a lookup could keep it from ever having all of its metadata, and running the parts in turn would pass the write's timeout.

**Cost.** On a small node, a part may fetch a block twice.

**Test.** `TestLoneLookupOfManyConditionsIsNotRefused`.
