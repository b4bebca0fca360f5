# Small reads from the bucket fail a large local page

Case `cold-reads-starve-local-page`, found by an independent model tester of the storage engine.

**Symptom.** On a 128 MiB node, two callers got small records from the bucket. Meanwhile every list of another account's 3 MiB in memory failed with 503.

**Cause.** A read could pass the reads' memory limit only if no other held a byte, and a read holds its bytes for the whole of a GET.

**Fix.** Reads are in two classes: those that have used the bucket, and the others. Beyond the limit, a read is refused only if its own class, without its largest read, would hold over a quarter of the limit.
A first version left out the asking read instead of the largest. The test showed that the large read then refused the small ones.

**Cost.** The bound on a small node is now half of the limit plus two of the largest reads, where it was one such read. Two large reads of one class still refuse each other there, and clients retry.
A reservation takes a mutex.

**Test.** `TestReadFromBucketDisplacesNoOtherPage`.
