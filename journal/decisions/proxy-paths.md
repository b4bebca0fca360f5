# A proxy that normalizes paths misdirects requests

**Problem.** A key may contain `/` and `..`, which travel escaped. nginx decodes and normalizes the path when `proxy_pass` has a URI, or after a `rewrite`.
`DELETE /v1/accounts/alice/records/posts/..%2F..%2F..%2Fbob` then arrives as `DELETE /v1/accounts/bob`. Through nginx 1.22.1 that deleted the account, and other
keys overwrote, deleted and read its records. Only a warning in the docs stood against it.

**What a node cannot do.** With `proxy_http_version 1.1` and no added header, the misdirected request equals, byte for byte, one that a direct caller may send.
That holds for every route. So no node both accepts all of the previous release's direct requests and refuses all misdirected ones. The request must
state its target twice, and a node must refuse some requests that do not.

| Option | Result |
|---|---|
| Refuse names with dot segments | The node never sees them: the proxy has removed them |
| Names in the query | `proxy_pass http://nodes$uri` forwards a decoded `?`, so a key can supply a query |
| A 307 to a relative location, which resolves against the caller's own URL | It is a proof, but `curl` without `-L` exits with 0 and has deleted nothing |
| Route by a header, and ignore the path | It would bypass a proxy's rules for paths, as `X-Original-URL` does |
| Take an unexpected `Host` for a proxy | A TCP load balancer or a DNS name gives the same |
| Always require a header | Safe, but breaks every HTTP program, including those with no proxy. Kept as `--http-path-header=required` |
| **Compare with a header; require it where the risk shows or the damage is final** | Chosen |

**Decision.** `Qshard-Path` repeats the path. Names have no control characters, so no name can supply a header. A request that has it cannot be misdirected,
whatever the proxy does to paths. The packaged nginx sets it. By default it is required:

- where HTTP/1.0, which is nginx's default, or a forwarding header shows a proxy. Such a deployment fails at its first request, not at its first unusual key;
- for the deletion of an account, unless the node is on loopback without credentials. A rollback undoes any other write. `qshard dev` is exempt so that examples stay one line.

Monitoring routes never require it, since probes and scrapers cannot always add a header, and those routes hold no account's data.

An independent model review put an nginx with default settings in front of the packaged one, which copied the normalized path into the header, and so deleted the account. The packaged one
now sets no header for a request that shows an earlier proxy, and adds `X-Forwarded-Proto`, so that the node refuses it.

**What remains** by default: a proxy that normalizes and shows nothing can misdirect reads and records' writes of a program that does not send the header. It can also delete an account on a loopback node without
credentials, or through a second proxy that sets the header, where only the program's own header helps. Otherwise
`required` closes that. A proxy that forwards a decoded line break lets its callers write whole requests, which no header prevents.

**Tests.** `TestNormalizingProxyMisdirectsNoRequest` runs six configurations of nginx. `TestPathHeaderMustNameTheSameSegments`, `TestPathHeaderPolicy`.
