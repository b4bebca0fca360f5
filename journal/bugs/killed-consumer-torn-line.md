# After `kill -9`, a change was joined to half a line

Case `killed-consumer-torn-line`, found by an independent model tester of the change stream.

**Symptom.** `qshard changes --cursor-file ... >> file` was killed and restarted. Its first change continued the last fragment, and was on
no valid line.

**Cause.** It wrote 64 KiB at a time without regard to line ends, and the repeated page has another order.

**Fix.** It writes whole lines, up to the 4,096 bytes that a pipe takes atomically. That alone is not enough, because a kill can cut short a
longer line, or any write to a file. So the next run ends a partial line with a newline. It reads a file's last byte. For a pipe, the
cursor's lock file has one byte during each long write. The fragment is not truncated, since the file is the user's and may have a reader.

**Cost.** More system calls; not measured. A reader must skip the fragment. On a pipe, a kill just before or after a long write leaves an
empty line.

**Tests.** `TestChangeIsNotJoinedToPartialLineOfKilledRun`, `TestPipeGetsWholeLinesAfterKilledRun`.
