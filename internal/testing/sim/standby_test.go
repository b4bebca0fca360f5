package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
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

func TestStandbyOfDiscardedHistoryIsRefused(t *testing.T) {
	runStandbySeeds(t, auxiliaryRun{configure: keepSettings, run: (*run).forkHistory})
}

func TestStandbyCopiesAccountWithoutRecords(t *testing.T) {
	runStandbySeeds(t, auxiliaryRun{configure: configureQuickErasure, run: func(r *run) {
		if !r.waitUntilSettled() {
			return
		}
		account := r.FindAccount(0, 0)
		put := r.Execute(r.NewPut(account, "k", "v"))
		for _, operation := range put.write.Operations() {
			operation.Delete, operation.Value = true, nil
			r.Execute(r.NewWrite(record.WriteHeader{Account: []byte(account)}, operation))
		}
		r.RunFor(2 * logstream.FlushDeadline)
		pair := startStandby(r)
		defer pair.close()
		pair.requireWithin(catchUpTimeout, pair.findDifference)
	}})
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
