# The rest of an upload ran as requests

Case `stalled-upload-runs-body`, found by an independent model tester of the Go client and HTTP.

**Symptom.** After an upload had stalled for 30 s, the node answered 400 and parsed the rest of the value as HTTP. A post deleted another account, or
took over the next request with its token. A malformed chunk did the same. Logs also had the panic "invalid concurrent Body.Read call".

**Cause.** To refuse a request before its upload ended, the server called `EnableFullDuplex`. That turns off net/http's rule that a connection with
an unread body is closed. The panic has the same cause, and a test reproduced it: net/http read the last bytes of a body after the handler, which
starts a background read, and then read the next request.

**Fix.** Each request with a body starts with `Connection: close` in its reply. Only the body's clean end removes it, so no handler has to remember.
net/http also ignores `Transfer-Encoding` in HTTP/1.0 and reports an empty body, so a request of that version which takes a body now needs `Content-Length`.
A stall gives 503 instead of 400, since the request may be valid. Its timer [counts progress](waiting-body-gets-400.md).

Not chosen: closing only when discarding the rest fails. The reply has promised reuse by then, and the client's next request would be lost.

**Cost.** A refusal that precedes the end of the body, such as 401, 413 or the 429 of a large body, costs a new connection.

**Tests.** `TestUnreadBodyIsNeverParsedAsRequest` and `TestBodyBeyondDiscardLimitEndsConnection`.
