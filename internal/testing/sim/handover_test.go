package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"testing"
)

var handoverSeedCount = flag.Uint64("handover-seeds", 12, "how many seeds of each kind TestHandover runs")

// TestHandover takes the flags of TestStandbyFollowsSource for its first seed and its trace.
func TestHandover(t *testing.T) {
	var output io.Writer
	if *tracesStandby {
		output = os.Stdout
	}
	for name, run := range map[string]func(*run){
		"switchover": (*run).switchOver, "forced": (*run).forceSwitchover, "promotion": (*run).promoteWithoutSource,
		"race": (*run).loseRaceToOtherStandby, "no-lease": (*run).promoteWhileLeasesAreExpired,
		"interrupted": (*run).interruptEachStep, "no-capacity": (*run).promoteWithoutCapacity,
		"drill": (*run).drillDuringRestarts, "restart": (*run).restartBehindSource,
		"full-disk": (*run).forceSwitchoverWithFullDisks, "loading": (*run).promoteWhileSourceLoads,
	} {
		for seed := *firstStandbySeed; seed < *firstStandbySeed+*handoverSeedCount; seed++ {
			t.Run(fmt.Sprint(name, "-", seed), func(t *testing.T) {
				t.Parallel()
				if err := (auxiliaryRun{configure: keepSettings, run: run}).execute(seed, output).Err(); err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}
