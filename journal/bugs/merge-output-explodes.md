# A merge builds a table of 25 times its input

Case `merge-output-explodes`, found by an independent model tester of the storage engine.

**Symptom.** A merge of 11 MiB built a table of 273 MiB in memory. Under a hard limit it killed the owner, and each successor that repeated it.

**Cause.** After a block that does not compress, the next 16 to 64 random-looking blocks are stored raw. A merge that put thumbnails between repetitive bitmaps so
expanded the bitmaps. Steps were sized, and their memory reserved, by the compressed input, and nothing ended the output.

**Fix.** A step ends its tables once they exceed its input by half and 256 KiB, stores them, and goes on from that key. That holds for merges, heads and erasures,
whatever makes rows compress worse. Also, no block over 64 KiB is stored raw unexamined.

**Cost.** A step that overflows reads the rest of its input again for each further table. Repetitive values of under 64 KiB can still be stored raw. The case now peaks at
310 of 512 MiB, and its largest object has 4 MiB.

**Tests.** `TestMergeEndsTablesByOutputSize` and `TestMergeKeepsLargeValuesCompressed`.
