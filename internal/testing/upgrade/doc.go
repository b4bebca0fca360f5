// Package upgrade checks that this release runs together with earlier ones.
//
// TestPeerFramesMatchGolden compares the peer frames of each cluster version with a file in testdata. That of
// version 2 was written by the same code in a checkout of that release. A released version's file never
// changes. To write the newest one:
//
//	go test ./internal/testing/upgrade -run TestPeerFramesMatchGolden -generate
//
// TestLongRollingUpgrade takes the earlier releases' source from git. `make test-long` runs it.
package upgrade
