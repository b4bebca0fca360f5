# Failed starts delayed the next cold start

Found by an independent model tester of the [cold start's map check](map-rolled-back-to-copy.md).

**Symptom.** After 4,000 starts that were killed before they joined, a cold start took 20.6 s instead of 5 s, at 50 to 500 ms a request.

**Cause.** The check sent a LIST and a GET for each registration, also those without a stream.

**Fix.** If the registrations far outnumber the members, one listing of `streams/` selects those with a stream.

**Cost.** That listing takes a request for 1,000 segments, in sequence, which is why other starts omit it.

**Tests.** `TestSummariesSkipRegistrationsOfFailedStarts`.
