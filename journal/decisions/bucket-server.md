# The S3 stand-in

## Problem

The stand-in must be faithful enough to find fencing bugs, work with unmodified clients, and never be what limits a run of 1 GB/s of
segments plus 2 GB/s of tables. Figures are from one run each on a shared AMD EPYC virtual machine.

## Own HTTP layer, not gofakes3

Not measured; decided from what each would leave to write. Latency before the commit, late commits, per-key errors in a batch delete,
redirects and an ETag other than MD5 all cut through the HTTP layer, so only the XML types would have been saved. `aws-chunked` turned
out to be `httputil.NewChunkedReader` plus a trailer.

## ETag

| Digest of 256 KiB, one core | GB/s | Cores at 3 GB/s |
|---|---|---|
| MD5 | 0.67 | 4.4 |
| SHA-256 | 1.5 | 2.0 |
| xxHash64 | 16.9 | 0.18 |
| CRC-32 | 25.1 | 0.12 |

MD5 alone would take more cores than the four on which client and server together move 4.0 GB/s. The ETag is xxHash64, CRC-32 and the
size. Equal data still has an equal ETag, so the stand-in keeps S3's ABA hazard for `If-Match`. The suffix `-1` is how S3 marks an
ETag that is not an MD5. rclone 1.73.3 (`sync`, `check`, `check --download`, `purge`) and the AWS CLI 1.45 (`mb`, `sync` both ways, `ls`,
`rb --force`) worked with it, including multipart uploads, on disk and through a router. MD5 is computed only for a request that sends
`Content-MD5`. The digest does not resist deliberate collisions, which a test server does not need.

The same table is why the client sends `UNSIGNED-PAYLOAD` and a CRC-32. Over plain HTTP the SDK would otherwise hash every body with SHA-256.

## Storage

A body is written with no lock held. The commit takes one of 1,024 locks by name, checks the condition, and renames the file. File
names are random, so there is no limit from the file system on keys; a generation number settles the two versions that a killed
process can leave. The memory mode takes 64 KiB chunks from `mmap` and reuses them, since a collected heap would grow to twice the
data and keep touching fresh pages. A heap-based variant was not measured. The benchmark overwrites
a few objects, so it does not show the cost of growing into fresh memory or of a disk that cannot keep up.

## CPU under a cluster's load

With 15 nodes at 700,000 writes/s and 950 PUT/s, the stand-in took 1.8 µs a write. Context switches and wake-ups were 24% of its
samples, the copy from the socket 11%, xxHash 10% and CRC-32 5%. Raising `SO_RCVLOWAT` to 512 KiB within a long body was
expected to remove most wake-ups. On 6 nodes at 300,000 writes/s it gave 2.22 and 2.26 µs against 2.48 and 2.34, which did not pay for
per-connection socket state, so it was dropped. Both digests stay: one is the check that S3 makes, and a CRC alone would make a poor ETag
for objects that carry CRCs of their own.

## Spreading

| Option | Whole-bucket limits | Bytes through one link |
|---|---|---|
| Proxy in front | Exact | All |
| Equal members that redirect, each with a share of the limit | Approximate; settings must be broadcast | None |
| **Router that draws the delay and the fault, and redirects with them in the URL** | Exact | Headers, and PUTs under 128 KiB |

Only the last was built. On loopback it costs 17% on 8 MiB PUTs and 24% on 4 KiB GETs. It has not been measured across machines. The
upstream executes the delay, so that the condition is still checked after it.

## Wrong guesses

- **That the SDK's `Expect: 100-continue` makes it wait.** It sends the header, but leaves the request's protocol version at 0.0, and
  `net/http` waits only from 1.1. The body went to the router anyway, and the 307 arrived as a connection reset. An early 503 would
  have been hidden in the same way. The client now sets the version, and `GetBody`, without which a PUT follows no redirect.
- **That `net/http` always answers `Expect`.** It does not for an empty body. An AWS CLI `sync` that included an empty file then stalled
  for 60 s and sent one part twice. With an explicit 100 it takes 1.3 s.
- **That SeaweedFS is ready once a PUT succeeds.** The second PUT took 19 s. Neither `-master.peers=none` nor growing by one volume at a
  time changed that. Its verbose log gave the cause: once a volume exists, the master refuses assignments until it has warmed up. The
  contract suite waits for two writes. Four rounds of four racing writers take 19 to 31 s there, and 27 s with hedging off, so hedges are
  not the cause.

## A cluster on SeaweedFS

One run, without load: six nodes and 64 shards were ready 18 s after SeaweedFS started. After 60 writes to 60 accounts, one node was
killed. Another write and a read of the first value for each account all succeeded, within 3 s in total.
