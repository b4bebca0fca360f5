package e2e

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
)

// Only a table reaches the disk cache. Without the flag, the first checkpoint would follow 30 s without a write.
func TestLogLimitStartsCheckpoints(t *testing.T) {
	const maxDelay = 25 * time.Second
	f := startFixture(t, devcluster.Config{NodeArguments: []string{"--log-limit=100"}})
	marker, writtenAt := f.putMarkedRecord("alice"), time.Now()
	f.waitForCache(f.getPlacement("alice").Owner, marker, true)
	if delay := time.Since(writtenAt); delay > maxDelay {
		t.Errorf("the checkpoint followed after %v, expected at most %v", delay, maxDelay)
	}
}
