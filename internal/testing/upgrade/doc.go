// Package upgrade checks that this release runs together with the two previous ones, and replaces older ones.
//
// TestPeerFramesMatchGolden compares the peer frames of each of those cluster versions with a file in testdata,
// which that release wrote. To write the file of the newest version when it is released:
//
//	go test ./internal/testing/upgrade -run TestPeerFramesMatchGolden -generate
//
// The long tests take the earlier releases' source from git. `make test-long` runs them.
package upgrade
