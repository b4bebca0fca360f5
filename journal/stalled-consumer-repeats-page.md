# A signal repeats changes if the consumer's reader has stalled

**Open.** It is the cost of the fix of [commands-ignore-signals](commands-ignore-signals.md), whose author noted it.

**Symptom.** `changes --cursor-file` gets SIGTERM within a page, and nothing reads its pipe for `--timeout`. It exits with 1, and the next run
repeats the lines of that page.

**Cause.** A cursor exists only for the end of a page, so the command can either finish the page or repeat it.

**Why it stays.** It needs a cursor for each change in the Go client. That was not attempted. No change is skipped.

**Test.** `TestSignalRepeatsNoChangeAfterStalledOutput` in `internal/testing/e2e`, expected to fail.
