// Package golden checks that this build reads the buckets of earlier ones. Each directory in
// testdata holds a bucket that real nodes wrote, one file for each key, and the records in it.
//
// A committed directory never changes. After a change to a stored format, add the next one:
//
//	go test ./internal/testing/golden -run TestGenerate -generate v7
package golden
