# The proxy refuses a key with many dot segments

Case `proxy-rejects-dotted-name`, found by an independent model tester of the Go client and HTTP. **It is open.**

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

`/v1/reads` and batches have the key in their body, and the Go and TypeScript clients send no key through the proxy.

**Test.** `TestPackagedProxyForwardsKeyWithManyDotSegments` is expected to fail.
