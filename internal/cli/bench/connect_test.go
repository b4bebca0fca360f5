package bench

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
)

type silentCluster struct{ statusSource }

func (silentCluster) GetShards(ctx context.Context) ([]status.Shard, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestFirstRequestGetsConfiguredTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		_, err := runAgainst(t.Context(), &Config{Timeout: DefaultTimeout}, silentCluster{}, nil)
		if elapsed := time.Since(startTime); err == nil || elapsed != DefaultTimeout {
			t.Errorf("got the error %v after %v, expected one after %v", err, elapsed, DefaultTimeout)
		}
	})
}
