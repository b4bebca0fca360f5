package storage_test

import (
	"flag"
	"testing"
)

// shortSeedCount replaces -seeds with -short, which is for the race detector.
const shortSeedCount = 10

func TestMain(m *testing.M) {
	flag.Parse()
	if testing.Short() {
		*seedCount = shortSeedCount
	}
	m.Run()
}
