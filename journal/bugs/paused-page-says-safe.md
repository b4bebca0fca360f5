# paused-page-says-safe

**Found by** an independent model tester.

**Symptom.** The status page of a paused node said "safe to stop one node" for 8 s.

**Cause.** The page marked its content as stale only when a request failed, and the request's timeout is 8 s.

**Fix.** It also does once a request has been unanswered for 2 s. The request goes on, since the node's own error is more precise. It costs nothing.

**Test.** "withdraws its advice while a request for the status is unanswered", in the page's `browser.test.js`.
