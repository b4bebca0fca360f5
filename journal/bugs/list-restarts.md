# A failed page restarted a listing

An independent model tester who followed other testers' leads found `small-cases list-restarts`. With 10% of failed LISTs, `verify` failed on a listing of about 25 pages.

**Cause.** `bucket.Client` retried the whole listing, so all pages had to succeed in sequence.

**Fix.** The store tries each page after the first up to eight times. A timeout still fails the call, which keeps its time bounded in an outage.

**Test.** `TestListResumesAtThePageThatFailed`.
