# Tables are copied on the server

## Problem

Every table passed through the command, down and up again. For a restore that is the time until the cluster can start.

## What CopyObject promises

From S3's reference, and the Go SDK's source:

| Fact | Consequence |
|---|---|
| It takes `If-None-Match: *` for the destination, and `x-amz-copy-source-if-match` | A copy replaces nothing, and copies the version that was verified. A repair is still a PUT |
| An error can be inside a 200 response. The SDK reports that as a 500, but accepts an empty body | A result without an ETag is a failure |
| It returns a checksum in the algorithm that is asked for, but takes no expected one | The comparison follows the copy, so a wrong object can exist for a while. A resumed restore no longer trusts a table's size alone |
| It needs one identity that can read the source and write the destination | Each run probes with the map or the catalog, and uploads if that fails |
| It copies up to 5 GB in one request | A table is at most 1 GiB |

SeaweedFS 4.18 enforces both conditions, returns the ETag without quotes, and returns no checksum. It answers a missing source with 400.

## Options

| Proof that the copy is the manifest's table | Verdict |
|---|---|
| None, or only the source's stored checksum | Not built: a table that was replaced with other bytes has a valid checksum too |
| Copy, then download and verify the copy | Not built: a damaged source table would enter the destination |
| **Download and verify the source, copy that version, and compare the CRC-32 or else the ETag** | Chosen for a backup. It saves the upload |
| **Compare the copy's CRC-32 with the one that the backup recorded** | Chosen for a restore. It saves both transfers and the CPU |
| The same with the recorded ETag | Refused: a store can copy by reference without reading, and an ETag outlasts damage. SeaweedFS therefore downloads |

The restore relies on the store to compute the CRC-32 from the bytes that it copies. A store that only repeated a stored one would pass on damage that its own checks had missed,
which nodes and `verify` would then report. `--no-server-copy` avoids that. Nothing was run against S3 itself.

## Measured

The data and runs of [the rotation](backup-rotation.md#measured). The stand-in copies at 90 MB/s for each request.

| | Down | Up | CPU | Peak memory | Time |
|---|---|---|---|---|---|
| First backup, fourth version | 1,707 MB | 1,707 MB | 18.0 to 20.3 s | 1.3 GB | 16.8 to 23.8 s |
| First backup, now | 1,707 to 1,730 MB | 0 | 15.7 to 19.2 s | 2.0 GB | 20.8 to 23.7 s |
| Restore, fourth version | 1,707 MB | 1,707 MB | 19.1 to 20.7 s | 1.3 GB | 11.9 to 17.3 s |
| Restore, now | 0 | 0 | 1.3 s | 0.06 GB | 10.3 to 11.5 s |

A small first backup is slower: the probe and the checks add six sequential requests, and loopback has no link to relieve.
