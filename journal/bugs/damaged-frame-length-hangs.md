# A damaged size hung a client's connection

Case `damaged-frame-length-hangs`, found by an independent model tester of the [frames' checksums](client-frames-lack-checksum.md).

**Symptom.** A proxy flipped one bit of a frame's size, so that it grew by 64 KiB. `qshard get` failed at its timeout of 30 s on a healthy cluster.

**Cause.** The checksum is at the frame's end. Pings and their answers became its body, and counted as signs of life.

**Fix.** With checksums, the size's highest byte, which was always 0, checks the rest of the header. It is required, not optional: a swap of the
size's two halves passes TCP's checksum, and would clear it. There is no cost in bytes.

**Tests.** `TestRequestWhoseSizeHasGrownIsSentAgain`, `TestHeaderCheckDetectsEveryFlippedBit`, and "after a grown size" in TypeScript.
