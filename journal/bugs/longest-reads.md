# An idle small node refused parts of the largest request for many reads

Case `small-cases longest-reads`, found by an independent model tester who followed the other testers' leads.

**Symptom.** Of 1,000 gets with the longest names, many failed with `buffer_full` on idle nodes of 96 MiB.

**Cause.** The request's own window exceeded one account's share of the owner, and the gateway's client fails fast.

**Fix.** `ReadMany` repeats the refused reads of an account once its owner has served any of them, and those wait like the later pages of an
export. An account whose reads are all refused still fails at once.

**Cost.** Under overload, a request with several reads of one hot account can wait for its timeout instead of failing in part at once.

**Test.** `TestReadManyRepeatsRefusalsOnlyOfAccountsThatAreServed`.
