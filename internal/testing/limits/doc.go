// Package limits tests real nodes with seeded, valid requests at the documented limits of names, keys, values,
// operations, pages, partitions and expiries.
//
// A seed selects the cluster and the requests, but not their timing. Concurrent callers overload the cluster, first
// while it is new, and then after a restart with empty disks, during which a node is killed. Any request may fail
// meanwhile, as overload or by its timeout. The test requires that:
//
//   - no node crashes or exceeds its --memory-limit,
//   - no call outlasts its deadline, gets an error that blames the request, or reads a wrong value,
//   - each request that has failed succeeds when it is repeated on the idle cluster, and
//   - all nodes stop cleanly.
//
// `make test-long` runs two seeds. For more:
//
//	QSHARD_LONG_TESTS=1 go test ./internal/testing/limits -run AtLimits -v -timeout 0 -seeds 20 -requests 2000
package limits
