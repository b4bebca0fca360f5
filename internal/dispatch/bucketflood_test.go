package dispatch

import (
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
)

func TestLightAccountIsRetriedDuringBucketFlood(t *testing.T) {
	const lightAccount, floodingAccountCount, lightCallCount = 10, 3, 4
	m, lightAttemptCount := newModel(t), 0
	m.decide = func(accountHash uint64) (int, *record.Error) {
		if accountHash == lightAccount {
			lightAttemptCount++
			if lightAttemptCount > lightCallCount {
				return 0, nil
			}
		}
		return 0, record.NewRefusal(record.CodeUnavailable, record.CauseBucket, 0, "too many reads wait")
	}
	var flood, light outcomes
	for step := range 600 {
		for account := range uint64(floodingAccountCount) {
			m.submitWrites(5, hotAccount+account, true, &flood)
		}
		if step == 300 {
			m.submitWrites(lightCallCount, lightAccount, true, &light)
		}
		m.runSteps(1)
	}
	if light.successCount != lightCallCount || flood.refusalCount < 8900 {
		t.Errorf("the light account got %+v, and the 9,000 calls of the flood %+v", light, flood)
	}
}
