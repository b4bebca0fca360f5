# Writes of an interrupted import applied after the resumed one

Case `import-interrupt-late-write`, found by an independent model tester of the change stream, rollback and import.

**Symptom.** The importing machine lost its network for 7 s, and the user pressed Ctrl-C and resumed from the line in the message.
The kernel then retransmitted the first run's writes from its closed connections. Profiles reverted and deleted posts returned.

**Cause.** The end of the context abandoned the writes in flight, and `Run` reported only the first cause of the stop. So their
`outcome_unknown` was dropped. One account's failed write hid the others' unknown outcomes in the same way.

**Fix.** A write runs to its result or its own timeout, whatever stops the import. If any outcome stays unknown, the error includes it
and says how long to wait. The documented 60 s was too short for a clock that is ahead, which nodes tolerate up to 60 s, so it is 120 s.
Resetting the connections was not chosen: a proxy or a paused node's socket can hold the bytes too.

**Cost.** In an outage, Ctrl-C takes up to `--timeout` (20 s).

**Test.** `TestStoppedImportResolvesOrReportsWritesInFlight`.
