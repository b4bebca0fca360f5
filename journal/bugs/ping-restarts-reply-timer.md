# A ping kept a client that read no reply

`ping-restarts-reply-timer` was found by an independent model tester, from reading the code. The test confirmed it.

**Symptom.** A client that read nothing stayed connected past 30 s, with its replies in memory, as long as it sent any frame.

**Cause.** Both directions shared one time of the last progress.

**Fix.** Each has its own. Input does not count while the node does not read it. There is no cost.

**Test.** `TestRequestsDoNotExcuseClientThatReadsNothing`.
