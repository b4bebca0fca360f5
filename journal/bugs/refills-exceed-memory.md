# Refills of heads exceeded the memory limit

Case `refills-exceed-memory`, found by an independent model tester of the storage fixes.

**Symptom.** Many accounts deleted their newest records, and a node with a small disk reached 121 of 96 MiB.

**Cause.** Sixteen parallel reads refill short heads. Each retained up to 8 MiB of the blocks of its earlier collections, outside every budget.

**Fix.** They retain nothing between two collections. The case's peak is 75 MiB.

**Cost.** Collections that share a block can read it twice.

**Test.** `TestRefillsRetainNoEarlierBlocks`.
