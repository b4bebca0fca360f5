package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"testing"
)

var (
	firstStandbySeed = flag.Uint64("first-standby-seed", 0, "the first seed of TestStandbyFollowsSource")
	standbySeedCount = flag.Uint64("standby-seeds", 12, "how many seeds TestStandbyFollowsSource runs")
	tracesStandby    = flag.Bool("trace-standby", false, "print the trace of TestStandbyFollowsSource")
)

func TestStandbyFollowsSource(t *testing.T) {
	var output io.Writer
	if *tracesStandby {
		output = os.Stdout
	}
	for seed := *firstStandbySeed; seed < *firstStandbySeed+*standbySeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := auxiliaryRun{configure: keepSettings, run: (*run).followSource}.execute(seed, output)
			if err := c.Err(); err != nil {
				t.Fatal(err)
			}
			t.Log(c.Coverage[PathStandbyCopy:PathStandbySourceLoss+1], c.now)
		})
	}
}
