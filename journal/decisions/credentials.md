# Credentials: one node certificate, hashed tokens

## Problem

A client must never act as a peer, because a peer frame can forge an acknowledgement. Nodes dial each other at addresses
that change, and one command must make everything for 60 nodes.

## Options

| Option | Verdict |
|---|---|
| A certificate for each node, verified against its address | Not built. Each new node or address would need the CA's key, and any node may own any shard, so a stolen key would be no less powerful |
| Client certificates for roles | Not built. They are awkward for curl, Prometheus and browsers, and one missed field check would make a client a peer |
| One node certificate with a fixed name; bearer tokens for clients | Chosen. The two kinds of credential share no code path, and the token file has no syntax for the peer permission |

Nodes store SHA-256 digests of the tokens. Checking a request took 248, 424 and 423 ns (`BenchmarkAuthorizeRequest`), so
nothing is cached. The binary port checks once a connection.

The plan had three roles. With those, Prometheus and the status page need either a token that reads all data or one that
can declare nodes dead, so a fourth, `monitor`, was added.

`http.CrossOriginProtection` looked sufficient for loopback and is not: it admits every GET, and a page that has rebound
its DNS name is same-origin. The guard checks `Host` too, and treats `same-site` as foreign, because that includes other
ports of localhost.

## What TLS costs

`qshard dev --shards 256 -- --memory-limit 1GiB` (6 nodes) and `qshard bench --rate 10000 --duration 8s`, alternating,
on 32 AMD EPYC cores that other work had overloaded. Every answer was right.

| Run | Load average | Cluster CPU a write | p50 | p99 |
|---|---|---|---|---|
| plaintext 1 | 55 | 144.5 µs | 0.75 ms | 5.10 ms |
| TLS 1 | 67 | 163.7 µs | 0.85 ms | 5.87 ms |
| plaintext 2 | 81 | 151.4 µs | 0.79 ms | 6.32 ms |
| TLS 2 | 92 | 138.2 µs | 1.83 ms | 13.94 ms |
| plaintext 3 | 106 | 164.7 µs | 0.80 ms | 5.67 ms |
| TLS 3 | 103 | 156.7 µs | 1.26 ms | 14.18 ms |

The difference in CPU is smaller than the spread between runs. Latency was higher with TLS in all three pairs, by 0.1 to
1.0 ms at p50, but at this load the runs can't separate TLS from waiting for a core.

A second series, on a later build and a less loaded machine:

| Run | Load average | Cluster CPU a write | p50 | p99 |
|---|---|---|---|---|
| plaintext 1 | 27 | 181.5 µs | 0.66 ms | 10.30 ms |
| TLS 1 | 28 | 205.8 µs | 0.62 ms | 6.90 ms |
| plaintext 2 | 31 | 189.8 µs | 0.66 ms | 9.21 ms |
| TLS 2 | 33 | 208.3 µs | 0.77 ms | 9.78 ms |
| plaintext 3 | 35 | 188.7 µs | 0.57 ms | 8.01 ms |
| TLS 3 | 34 | 217.5 µs | 0.59 ms | 7.55 ms |

Here TLS costs 10 to 15% more CPU in each pair, and the difference in latency did not recur. Neither series ran on an
idle machine.

## Replacing credentials under a running node

A rejected S3 key could be replaced only by a restart, which lost 41 of 41 unflushed writes. The node now loads the SDK's configuration again
after a rejection. Wrong guess: that a credentials provider which rereads the file is enough. The SDK's signer caches its derived key by access
key ID and day, so a new secret under the same ID would be ignored until midnight. The whole SDK client is replaced instead, over the same
connections. An expired session token gets 400, not 403, so the error codes are checked too.

SIGHUP reloads the tokens and certificates. The HTTP gateway holds one `tls.Config` for its lifetime and `RootCAs` cannot change, so dials
between nodes verify in `VerifyConnection`. A binary connection is authenticated once, so a reload closes those whose permission has changed.
