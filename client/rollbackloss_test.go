package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// serveRollbackWithRestart serves a difference of two writes. After the first, the loss epoch rises, with losses.
func serveRollbackWithRestart(losses []change.Item) func(*wiretest.Request) {
	var lossEpoch atomic.Uint32
	return func(request *wiretest.Request) {
		switch request.Type {
		case wire.FrameQuery:
			query, _ := record.ParseQuery(request.Body)
			request.ReplyWithPage(newDifferencePage(&query, record.MaxV4OperationCount+1, query.Limit))
		case wire.FrameWrite:
			lossEpoch.Store(3)
			acknowledge(request)
		default:
			parsed, _ := change.ParseRequest(request.Body, scriptedShardCount)
			section := change.Section{End: change.Position{
				NextIndex: 100, OpeningEpoch: 2, LossEpoch: record.Epoch(lossEpoch.Load()),
			}}
			if !parsed.IsOpening() {
				section.Items = losses
			}
			replyWithSection(request, section)
		}
	}
}

func TestRollbackFailsAfterLossButNotAfterColdStart(t *testing.T) {
	for _, test := range []struct {
		losses   []change.Item
		expected []error
	}{{}, {[]change.Item{{LossEpoch: 3}}, []error{client.ErrOutcomeUnknown}}} {
		runWithConsumer(t, func(t *testing.T, cluster *wiretest.Cluster, c *consumer) {
			cluster.Nodes[0].SetHandler(serveRollbackWithRestart(test.losses))
			cluster.Nodes[1].SetHandler(serveLog)
			rollback, err := c.client.BeginRollback(t.Context(), client.RollbackOptions{At: time.Now()})
			expectError(t, err)
			_, err = rollback.Apply(t.Context(), findAccount(0))
			expectError(t, err, test.expected...)
			expectError(t, rollback.CheckLosses(t.Context()), test.expected...)
		})
	}
}
