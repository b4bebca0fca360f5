# The proxy refuses a key with many dot segments

Case `proxy-rejects-dotted-name`, found by an independent model tester of the Go client and HTTP. **No change to qshard or to nginx's configuration can fix it.**

**Symptom.** Through the packaged nginx, a request for a valid key that starts with six `../` gets an HTML 400. Nothing is applied.

**Cause.** nginx decodes and normalizes the path to choose a location, and refuses one that leads above `/`. It does so while it parses the request line.

No setting avoids that. The first three of these were tried on nginx 1.22.1:

| Option | Why not |
|---|---|
| `merge_slashes off` | Still 400 |
| Encode the dots too, as `%2E` | Still 400 |
| Forward the request from an `error_page 400` | The handler runs, but nginx has not read the headers: the token, the length and the body were empty |
| Redirect from there, with the path in the query | It would help only callers that follow a 307, and needs a `proxy_pass` with a URI |
| Proxy TCP with the `stream` module | It cannot move a request from a hung node to the next |
| A second spelling of names in paths | That is a new API, and the present spelling would still fail |

**Why no fix exists.** In nginx's source, `ngx_http_process_request_uri` calls `ngx_http_parse_complex_uri` for every path with an escape, and answers 400 if that fails. It fails whenever a decoded `..` has no segment left to remove.
The only setting that it takes is `merge_slashes`, which adds no segment to this path. The path of a record has five segments before its key, so six `../` always fail, before any location is chosen and before any node is contacted.
Only another request, or another proxy, avoids that.

`/v1/reads` and batches have the key in their body, and the Go and TypeScript clients send no key through the proxy.

**Test.** `TestPackagedProxyForwardsKeyWithManyDotSegments` is expected to fail.
