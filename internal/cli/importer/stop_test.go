package importer

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/client"
)

// delayedCluster answers a write after delay. It refuses one of the account "refused" after a second.
type delayedCluster struct{ delay time.Duration }

func (delayedCluster) CheckLosses(context.Context) error { return nil }

func (c delayedCluster) Write(ctx context.Context, write client.Write) (client.Revision, error) {
	if write.Account == "refused" {
		time.Sleep(time.Second)
		return "", client.ErrDataCorrupt
	}
	select {
	case <-time.After(c.delay):
		return "revision", nil
	case <-ctx.Done():
		return "", client.ErrOutcomeUnknown
	}
}

func TestStoppedImportResolvesOrReportsWritesInFlight(t *testing.T) {
	for name, test := range map[string]struct {
		secondAccount           string
		signalDelay, replyDelay time.Duration
		resumeLine              int64
		isUnknown               bool
	}{
		"signal, late reply":  {"b", time.Second, 7 * time.Second, 3, false},
		"signal, no reply":    {"b", time.Second, time.Hour, 1, true},
		"refusal, late reply": {"refused", time.Hour, 7 * time.Second, 2, false},
		"refusal, no reply":   {"refused", time.Hour, time.Hour, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), test.signalDelay)
				defer cancel()
				input := strings.NewReader(formatLine("a", "k", "v") + formatLine(test.secondAccount, "k", "v"))
				err := New(Config{Writer: delayedCluster{test.replyDelay}}).Run(ctx, io.NopCloser(input))
				incomplete, ok := errors.AsType[*IncompleteError](err)
				if !ok || incomplete.ResumeLine != test.resumeLine ||
					errors.Is(err, client.ErrOutcomeUnknown) != test.isUnknown ||
					strings.Contains(err.Error(), "wait 120 s") != test.isUnknown {
					t.Errorf("Run returned %v, expected resume line %d and isUnknown %t",
						err, test.resumeLine, test.isUnknown)
				}
			})
		})
	}
}
