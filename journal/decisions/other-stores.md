# Ceph RGW, R2 and MinIO

## Ceph RGW 16.2.15

Debian 12's build ran on loopback, with one OSD. With curl:

| PUT | Plain bucket | Versioned bucket |
|---|---|---|
| `If-None-Match: *` on an existing key | 412 | **200** |
| `If-Match` with the current ETag, quoted | **412** | **412** |
| The same, bare | 200 | **412** |
| Twelve racing creations | one 200 | twelve |
| Twelve racing swaps | one 200, the others 412 or 500 | none |

So no node could start: the probe's valid swap was refused. A versioned bucket fences nothing, and the probe refuses it at its first condition. The error now names versioning.

| Option for the quotes | Why not |
|---|---|
| Always send bare ETags | HTTP requires the quotes, and a store may ignore a malformed condition |
| A flag | Every command that writes would need it, and its absence looks like a conflict |
| Let the probe choose | `backup` and `restore` run no probe |
| Repeat each 412 with a bare ETag | A store that ignores the malformed header would overwrite the winner of a real conflict |
| **After a 412, read the ETag. If it is the expected one, send it bare** | Chosen. It costs one GET for each conflict, until the first swap succeeds. For a node that is the probe's |

The probe's refusals in the quoted form prove nothing on such a store, so it repeats them in the bare form.

The contract suite passed. Six nodes took 12,804 writes through a kill and a restart of one, with none failed. All were read back after that, after a kill of all nodes and a cold start,
and after two backups and a restore. `verify` found every object intact. One gateway and one OSD say nothing about races between gateways.

## Cloudflare R2, from its documentation

| Documented | qshard |
|---|---|
| One write a second to a key, then 429 `TooManyRequests` | A swap can follow another sooner, as of a manifest. Its 429 cut the rate of all keys, and now only backs that PUT off. The probe wrote one key three times, and now twice |
| An expired signature gives 400 | Already handled, like S3's 403 |
| Both conditions on `PutObject`; `If-Match` fails on an absent key | As required |
| 5 GiB in one PUT; keys of 1,024 bytes; `us-east-1` stands for `auto` | Within them |
| Its table of checksums has no CRC-32 of a whole object | Unchanged. Every AWS SDK sends that by default, and R2 added it in 2025. A store that lacks it fails the probe |

## MinIO

Release 2025-01-20 passed the contract suite except for `If-Match` on an absent key, so the probe refuses it. That was [fixed](https://github.com/minio/minio/pull/21550) later in 2025. No later release was run.

| Documented | qshard |
|---|---|
| No key may be the directory of another; 255 bytes in a segment | Within them: `map` and `maps/` differ |
| 10,000 versions of an object in some releases, and then its PUTs fail | The controller rewrites `probe/heartbeat` 86,400 times a day, so the lifecycle rule for S3 does not fit |
| Conditions were [ignored without a read quorum](https://github.com/minio/minio/issues/21603), as reported in September 2025 | No probe sees that, so the deployment guide names it |
