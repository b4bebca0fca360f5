package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"testing"
)

var (
	firstStandbySeed = flag.Uint64("first-standby-seed", 0, "the first seed of the tests of a standby")
	standbySeedCount = flag.Uint64("standby-seeds", 12, "how many seeds each of them runs")
	tracesStandby    = flag.Bool("trace-standby", false, "print their traces")
)

func TestStandbyFollowsSource(t *testing.T) {
	runStandbySeeds(t, auxiliaryRun{configure: keepSettings, run: (*run).followSource})
}

func TestStandbyHasPrefixOfAccountDeletedDuringCopy(t *testing.T) {
	runStandbySeeds(t, auxiliaryRun{configure: configureQuickErasure, run: (*run).deleteAccountDuringCopy})
}

func TestStandbyAppliesNoRetryOfWriteFromTables(t *testing.T) {
	runStandbySeeds(t, auxiliaryRun{configure: configureQuickErasure, run: (*run).retryWriteFromTables})
}

func TestStandbyBeyondRetentionIsRefused(t *testing.T) {
	runStandbySeeds(t, auxiliaryRun{configure: configureShortRetention, run: (*run).pullBeyondRetention})
}

func TestStandbyAheadOfSourceIsRefused(t *testing.T) {
	runStandbySeeds(t, auxiliaryRun{configure: keepSettings, run: (*run).pullAheadOfOwner})
}

func runStandbySeeds(t *testing.T, auxiliary auxiliaryRun) {
	var output io.Writer
	if *tracesStandby {
		output = os.Stdout
	}
	for seed := *firstStandbySeed; seed < *firstStandbySeed+*standbySeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := auxiliary.execute(seed, output).Err(); err != nil {
				t.Fatal(err)
			}
		})
	}
}
