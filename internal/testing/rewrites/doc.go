// Package rewrites has the benchmarks of checkpoints, merges and erasures. They run one node's storage engine in real
// time, with the S3 client, against a stand-in in another process, and then read the records back.
//
//	go test ./internal/testing/rewrites -bench . -benchtime 1x
//
// Each takes under a minute and up to 12 GB of memory.
package rewrites
