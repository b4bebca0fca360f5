# `import --keep-going` stopped at a long line

Case `keep-going-long-line`, found by an independent model tester of the change stream, rollback and import.

**Symptom.** A line over 8 MiB ended the import despite `--keep-going`, and the message said to resume from that same line.

**Cause.** The limit was that of `bufio.Scanner`, which cannot continue after `ErrTooLong`. It also counted the line ending.

**Fix.** The split function truncates such a line and discards its rest, and the parser reports it like any bad line. Memory stays
bounded, and there is no other cost.

**Test.** `TestImportContinuesAfterLongLines`.
