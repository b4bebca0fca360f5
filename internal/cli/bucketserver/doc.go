// Package bucketserver is a stand-in for S3, for development and tests. It speaks S3's protocol in
// path style, commits conditional writes atomically, and injects latency, rate limits and faults.
// It checks no signatures.
//
// # Differences from S3
//
// It implements bucket create, head, list and delete; object PUT, GET, HEAD and DELETE with conditions
// and ranges; both versions of ListObjects; batch delete; multipart uploads; CopyObject; and aws-chunked bodies
// with checksums. Anything else, such as tags and versions, gets 501. It differs from S3 in
// these ways:
//
//   - An ETag is a digest of the data but not its MD5, and ends in -1 so that clients do not expect
//     one.
//   - LastModified in a LIST is the time of the commit, in milliseconds.
//   - The rate limits cover the whole server, where S3's cover a prefix and grow.
//   - Concurrent conditional PUTs of one key get 409 only when that fault is injected.
//   - A copy always reports a CRC-32, and gets 501 through a router. Its only error inside a 200 response is
//     that of a late commit.
//   - It accepts a PUT without a length, and a batch delete without a checksum.
package bucketserver
