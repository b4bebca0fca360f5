# A signal repeated changes if the consumer's reader had stalled

It was the cost of the fix of [commands-ignore-signals](commands-ignore-signals.md), whose author noted it.

**Symptom.** `changes --cursor-file` got SIGTERM within a page, and nothing read its pipe for `--timeout`. It exited with 1, and the next run
repeated the lines of that page.

**Cause.** A cursor existed only for the end of a page, so the command could either finish the page or repeat it.

**Fix.** A page remembers each shard's position before each change, and `ChangePage.GetCursorAfter` returns the cursor at any point. The command
saves that of the last line that the pipe took. After any other failure of the output it saves none, since the reader is gone. It still exits with 1.

**Cost.** 24 bytes for each change of a page. A write to a pipe cannot be canceled, so a reader that resumes between the timeout and the exit,
while the cursor is saved, can still get that one write twice: up to 4 KiB, or one line.

**Tests.** `TestSignalRepeatsNoChangeAfterStalledOutput`, `TestCursorWithinPageContinuesAfterItsChange` and `TestCursorWithinPageKeepsItsLossReport`.
