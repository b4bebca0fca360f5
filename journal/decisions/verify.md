# The speed of verify

A bucket that `4fab224` wrote, with 4,096 shards and 75 MiB in as many tables, on the stand-in and a busy machine.

| | Duration |
|---|---|
| `4fab224`, one run | 62.5 s |
| 512 requests at a time, and a listing in 100 parts | 10.8, 9.7 s |
| Tables are checked while the streams are read | 7.1, 6.9 s |

The stand-in's counts showed 4 s of sequential requests for the map and the streams before the first manifest. They came first because a floor must be read before
the manifest that it bounds. Now a manifest that fails against the floors is simply read again.

**Missed: ten times.** It is nine. 8,192 GETs at 512 in flight take 4.4 s, and the map, the listing and the last request of each phase take the rest. More in flight
was not tried: `verify` already takes a third of the bucket's rate limit from a running cluster.
