# `followChanges` threw in a long outage

Case `ts-client follow-outage`, found by an independent model tester who followed the other testers' leads.

**Symptom.** With all nodes stopped for 25 s, the TypeScript iterator threw `unavailable`, which ended the README's consumer.

**Cause.** Each page had the default timeout of 20 s, and none was repeated.

**Fix.** Later pages are repeated after any transient failure, until the signal or `close`. The first page keeps its timeout, as in
`qshard changes --follow`, so that a wrong endpoint is still reported.

**Cost.** A consumer that relied on the timeout must pass a signal, or call `readChanges`.

**Test.** "followChanges outlasts an outage that exceeds its timeout, and ends with its signal", in `restart.test.ts`.
