package s3store

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/task"
)

// runUploads models a flush. The socket of each attempt follows a script, with a character for each second: it
// sends 10 bytes for '=', none for '.', and hangs at '!'. The last script is repeated.
func runUploads(t *testing.T, scripts ...string) (totalBytes uint64, _ error) {
	node := newModelNode(nil)
	var sentBytes atomic.Uint64
	send := func(ctx context.Context, observed *progress) (none struct{}, _ error) {
		var ownBytes atomic.Uint64
		var lastTimeNs atomic.Int64
		observed.attachSocket(func() socketState {
			return socketState{
				transferredBytes: ownBytes.Load(), idleDuration: time.Since(time.Unix(0, lastTimeNs.Load())),
			}
		})
		for _, step := range scripts[min(int(node.GetCounts().Put), len(scripts))-1] {
			for count := 0; count < 10 || step == '!'; count++ {
				if err := (task.Goroutines{}).Sleep(ctx, 100*time.Millisecond); err != nil {
					return none, err
				}
				if step == '=' {
					lastTimeNs.Store(time.Now().UnixNano())
					ownBytes.Add(1)
					sentBytes.Add(1)
				}
			}
		}
		return none, nil
	}
	ctx, cancel := context.WithTimeout(bucket.WithPriority(t.Context(), bucket.PriorityFlush), time.Minute)
	defer cancel()
	_, err := run(ctx, &node.Store, call[struct{}]{node.writeLane, 1, &node.counters.put, send})
	return sentBytes.Load(), err
}

func TestUploadThatProgressesIsNeitherDuplicatedNorCancelled(t *testing.T) {
	const whole = "===================="
	for name, test := range map[string]struct {
		scripts  []string
		maxBytes uint64
	}{
		"steady":                      {[]string{whole}, 200},
		"resumed after its hedge":     {[]string{"=====.===============", whole}, 220},
		"hedge after a dead original": {[]string{"!", "==========.==========", "!"}, 200},
	} {
		synctest.Test(t, func(t *testing.T) {
			if sentBytes, err := runUploads(t, test.scripts...); err != nil || sentBytes > test.maxBytes {
				t.Errorf("%s: sent %d bytes with the error %v, expected at most %d",
					name, sentBytes, err, test.maxBytes)
			}
		})
	}
}

func TestSlowUploadsWithoutResponseTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := runUploads(t, "=====!"); !errors.Is(err, errNoResponse) {
			t.Errorf("the call returned %v, expected errNoResponse", err)
		}
	})
}

func TestOnlyASlowUploadThatProgressesIsReportedAsLate(t *testing.T) {
	for socket, expected := range map[socketState]bool{
		{transferredBytes: 400}: true, {transferredBytes: 600}: false,
		{transferredBytes: 400, idleDuration: time.Second}: false, {}: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			monitor := &bucket.UploadMonitor{MaxDuration: 3 * time.Second}
			body := &payload{data: make([]byte, 1000), progress: newProgress(), monitor: monitor}
			body.upload.uplink = new(uplink)
			body.progress.readSocket = func() socketState { return socket }
			_, _ = body.newReader().Read(make([]byte, 1000))
			time.Sleep(monitor.MaxDuration)
			if monitor.IsLate.Load() != expected {
				t.Errorf("with %+v, IsLate is %v", socket, !expected)
			}
		})
	}
}
