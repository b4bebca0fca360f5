// Package aged sends an application's reads and writes to the data of package dataset, and checks every answer.
//
// Writes arrive as a Poisson process, by default with two reads for each; mix.go has the requests. Accounts are
// drawn by Zipf, independently of their size. Latency counts from the scheduled time, and a failed request as
// 20 s. A phase's name selects its traffic:
//
//   - steady: The configured rate.
//   - spike: Three times that.
//   - uniform: The spike, on uniformly drawn accounts.
//   - history-lists, history-gets: Only reads anywhere in the data set, 15 a second for each node.
//
// Every key, value and revision is compared with the expected one. A reply must hold every record in its range
// that was acknowledged before it was sent, in order, and none that was refused or deleted.
//
// A call has waited for the bucket if its owner says that it waited 20 ms for tables. GETs are counted at the
// stand-in, so they include those of merges and of the caches' fill.
package aged
