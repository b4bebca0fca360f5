# The packaged nginx missed three kinds of request

Cases `proxy-drops-tunnel-upgrade` and `proxy-stale-reads-hang`, and a third found beside them, each by an independent model tester.

**Symptom.** `/v1/tunnel` got 400. `POST /v1/reads?allow_stale=true` and a group's commit waited up to 5 minutes on a paused node.

**Cause.** nginx forwards `Upgrade` only if the configuration names it. The map of timeouts matched `/v1/reads` only without a query, and lacked the commit.

**Fix.** The configuration has all three. A backfill keeps the long timeout, since it makes several writes in sequence, and the manual now says so.

**Tests.** `TestPackagedProxyForwardsTunnelUpgrade` and `TestPackagedProxySelectsTimeoutByRoute`.
