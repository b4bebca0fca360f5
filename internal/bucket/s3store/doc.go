// Package s3store implements bucket.Store over the AWS SDK.
//
// A call passes through three layers. The lane of its class (read or write) admits it by priority,
// under a concurrency limit and an adaptive rate limit. runHedged sends one or more attempts and
// bounds their time. The SDK sends each attempt once: its own retries are off, because they would
// bypass the first two layers.
//
// # How a node schedules requests
//
// Reads (GET) and writes (PUT, LIST, DELETE) are scheduled separately, in strict order of priority.
// Nothing needs tuning.
//
//   - Map and flush requests have 128 reserved slots in each class. After a 503 they are sent again
//     within 10 to 200 ms.
//   - Recoveries, user reads, checkpoints and background jobs, in that order, share 512 slots. A 503
//     limits their rate for about 2 s, or 8 s for compaction and other background jobs, which also
//     get only half of the slots.
//   - 503s that persist at under a fifth of the requests, and do not rise with the rate, cause no limit.
//     Recoveries also keep a rate that falls from 200 a second to 0 as the share of 503s rises to a third.
//   - User reads take turns by account. Under a lasting backlog, one whose account would wait over half a
//     second is refused at once.
//   - Map, flush, recovery and user read requests get a second attempt above the measured tail. The
//     first three also get one every 2 s, or 1.25 times the tail.
//
// Attempts above the measured tail are limited to 3% of requests. A call fails as transient after 10 s
// of queueing and throttling, or after 8 s (or three times the tail) in which no data moved. Data moves
// with each byte that is received, or that the peer's TCP acknowledges. An attempt that moves data is neither
// duplicated nor cancelled, unless an earlier attempt is ahead of it and also moves data.
//
// Requests use HTTP/1.1, so each attempt has a connection of its own. A timeout, or a second attempt
// of a map, flush or recovery request, first closes the idle connections, which may be dead too.
//
// After eight writes of one priority fail with no success in between, that priority sends only one
// every 0.5 s, or every 4 s from checkpoints down. The first success releases the rest. An outage
// therefore costs a node under 3 write requests a second.
package s3store
