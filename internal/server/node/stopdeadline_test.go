package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestStopDeadlineCountsFromStartOfStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const runDuration, timeout = time.Hour, 29 * time.Second
		ctx, cancelRun := context.WithTimeout(t.Context(), runDuration)
		defer cancelRun()
		stopContext, cancel := withStopDeadline(ctx, timeout)
		defer cancel()
		startTime := time.Now()
		<-stopContext.Done()
		if elapsed := time.Since(startTime); elapsed != runDuration+timeout {
			t.Errorf("the context ended after %v, expected %v", elapsed, runDuration+timeout)
		}
	})
}
