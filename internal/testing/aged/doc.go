// Package aged is the main benchmark: an application's reads and writes on the data of package dataset.
//
// Each node gets 1,000 writes a second with Poisson arrivals, and two reads for each. Accounts are drawn by
// Zipf 0.99, independently of their size. Latency counts from the scheduled time, and a failed request as 20 s.
//
// Every key, value and revision is compared with the expected one. A reply must hold every record in its range
// that was acknowledged before it was sent, in order, and none that was refused or deleted.
package aged
