# Commands that waited for a pipe survived SIGINT and SIGTERM

Case `commands-ignore-signals`, found by an independent model tester who worked from other systems' public bug reports.

**Symptom.** Ctrl-C and `timeout` did not end a command that waited for a named pipe, or for the reader of its output.

**Cause.** The signals only cancel a context, which `open`, `read` and `write` do not watch.

**Fix.** An input that is no regular file is opened and read on another goroutine, like standard input, and so are the
credentials. After a signal, a write to a pipe or
socket fails once it has stalled for 1 s. `changes --cursor-file` waits for `--timeout` instead, because the next run repeats a page that was
printed in part. A node's logs are left as they were. Letting a second signal kill the process was not chosen: a supervisor may send only
one, and an import would lose its resume line.

**Cost.** One goroutine for each 64 KiB of piped output. A consumer whose reader was stuck for the whole timeout
[repeated up to a page](stalled-consumer-repeats-page.md).

**Tests.** `TestInterruptionEndsWaitForWriterOfPipe`, `TestInterruptionEndsWaitForInputFromPipe` and `TestInterruptionEndsWaitForReaderOfPipe`.
