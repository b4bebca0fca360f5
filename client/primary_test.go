package client_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// connectToStandby leaves the source stopped.
func (p *scriptedPair) connectToStandby(t *testing.T) {
	t.Helper()
	p.source.Stop()
	_, err := p.client.GetRoutes(t.Context())
	expectError(t, err)
	p.expectCluster(t, "standby")
}

func (p *scriptedPair) switchOver(handler func(*wiretest.Request)) {
	p.source.SetHandler(refuseAsNotPrimary)
	p.source.HistoryRangeRefusal.Store(errNotPrimary)
	p.promote()
	p.standby.SetHandler(handler)
}

func TestCursorOfUnreachableSourceDoesNotExpire(t *testing.T) {
	cursor, err := change.NewCursor("source", scriptedShardCount, 0, 1, 1)
	expectError(t, err)
	for _, allowsStale := range []bool{false, true} {
		runScriptedPair(t, client.Options{AllowStale: allowsStale}, func(t *testing.T, p *scriptedPair) {
			p.standby.SetHandler(func(request *wiretest.Request) {
				if allowsStale && request.Query().Kind == record.QueryAccount {
					request.ReplyWithPage(record.Page{Revision: scriptedRevision})
				} else {
					refuseAsNotPrimary(request)
				}
			})
			p.connectToStandby(t)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := p.client.ReadChanges(ctx, client.ChangeOptions{Cursor: cursor.String()})
			expectError(t, err, client.ErrPermissionDenied, context.DeadlineExceeded)
		})
	}
}

func TestRefusalByNodeThatMissedThePromotionIsRetried(t *testing.T) {
	runScriptedPair(t, client.Options{}, func(t *testing.T, p *scriptedPair) {
		p.connectToStandby(t)
		var attemptCount atomic.Int32
		p.switchOver(func(request *wiretest.Request) {
			if attemptCount.Add(1) <= 3 {
				refuseAsNotPrimary(request)
			} else {
				request.Reply([]byte{byte(record.ErasedInCluster)})
			}
		})
		isErased, err := p.client.IsErased(t.Context(), "alice", client.Revision(scriptedRevision.String()))
		if err != nil || !isErased {
			t.Errorf("IsErased gave %v and %v, expected the primary's answer", isErased, err)
		}
	})
}

// findSplitAccounts returns two accounts that share a shard of the source, but not of the standby.
func findSplitAccounts() (first, second string) {
	selectShard := func(account string) record.ShardID {
		return record.SelectShard(record.HashAccount([]byte(account)), 2*scriptedShardCount)
	}
	first = findAccount(0)
	for index := 0; ; index++ {
		if second = fmt.Sprint("other", index); selectShard(second) == selectShard(first)^scriptedShardCount {
			return first, second
		}
	}
}

// Every write has scriptedRevision, so the user's edit has the position of the backfill's writes in other shards.
func TestBackfillKeepsEditsAfterSwitchoverIntoMoreShards(t *testing.T) {
	written, edited := findSplitAccounts()
	handler := func(request *wiretest.Request) {
		if request.Type == wire.FrameWrite {
			acknowledge(request)
			return
		}
		page := record.Page{Revision: scriptedRevision}
		if query := request.Query(); string(query.Account) == edited && string(query.Collection) == "posts" {
			page.Rows = []record.Row{{Collection: query.Collection, Key: query.Key, Revision: scriptedRevision}}
		}
		request.ReplyWithPage(page)
	}
	runScriptedPair(t, client.Options{}, func(t *testing.T, p *scriptedPair) {
		p.source.SetHandler(handler)
		state := new(bytes.Buffer)
		options := client.BackfillOptions{Since: time.Now().Add(-time.Minute), State: state}
		first, err := p.client.BeginBackfill(t.Context(), options)
		expectError(t, err)
		_, err = first.Write(t.Context(), newPut(written))
		expectError(t, err)
		p.switchOver(handler)
		checkWrites := func(backfill *client.Backfill) {
			for index, account := range []string{written, edited} {
				result, err := backfill.Write(t.Context(), newPut(account))
				if expected := []int{0}[:index]; err != nil || !slices.Equal(result.KeptIndexes, expected) {
					t.Errorf("%s: the result is %+v with error %v, expected to keep %v", account, result, err, expected)
				}
			}
		}
		checkWrites(first)
		second, err := p.client.BeginBackfill(t.Context(), options)
		expectError(t, err)
		checkWrites(second)
	})
}

func TestUnansweredBackfillStaysAmbiguousInTheNewPrimary(t *testing.T) {
	runScriptedPair(t, client.Options{}, func(t *testing.T, p *scriptedPair) {
		p.source.SetHandler(func(request *wiretest.Request) {
			if request.Type == wire.FrameQuery {
				request.ReplyWithPage(record.Page{Revision: scriptedRevision})
				return
			}
			p.switchOver(func(request *wiretest.Request) { request.Refuse(record.CodeDataCorrupt) })
			request.Refuse(record.CodeOutcomeUnknown)
		})
		backfill, err := p.client.BeginBackfill(t.Context(), client.BackfillOptions{Since: time.Now()})
		expectError(t, err)
		_, err = backfill.Write(t.Context(), newPut("alice"))
		expectError(t, err, client.ErrOutcomeUnknown)
	})
}

// The new primary has a snapshot with the same ID and revision, and other content.
func TestExportDoesNotContinueInAnotherCluster(t *testing.T) {
	runScriptedPair(t, client.Options{}, func(t *testing.T, p *scriptedPair) {
		loadRoutes(t, p.client, "alice", p.source)
		page := record.Page{
			Rows: []record.Row{{Collection: []byte("c"), Key: []byte("k")}}, Revision: scriptedRevision, Snapshot: 1,
		}
		pending := startCall(t, func(ctx context.Context) (lastErr error) {
			for _, lastErr = range p.client.Export(ctx, "alice") {
				continue
			}
			return lastErr
		})
		request, firstPage := p.source.Receive(), page
		p.switchOver(func(request *wiretest.Request) { request.ReplyWithPage(page) })
		firstPage.HasMore = true
		request.ReplyWithPage(firstPage)
		pending.expect(client.ErrUnavailable)
	})
}

func TestReadDoesNotShareTheFailureOfBoundRead(t *testing.T) {
	runScriptedPair(t, client.Options{}, func(t *testing.T, p *scriptedPair) {
		loadRoutes(t, p.client, "alice", p.source)
		p.source.SetHandler(refuseAsNotPrimary)
		var bound, unbound []*pendingCall
		startRead := func(clusterID string) *pendingCall {
			defer synctest.Wait()
			return startCall(t, func(ctx context.Context) error {
				return checkRevision(p.client.GetAccountRevision(client.BindToCluster(ctx, clusterID), "alice"))
			})
		}
		for range 8 {
			bound = append(bound, startRead("source"))
		}
		for range 8 {
			unbound = append(unbound, startRead(""))
		}
		time.Sleep(100 * time.Millisecond)
		p.switchOver(func(request *wiretest.Request) { request.ReplyWithPage(record.Page{Revision: scriptedRevision}) })
		for index := range bound {
			bound[index].expect(client.ErrCursorExpired)
			unbound[index].expect()
		}
	})
}

var operatorCalls = map[string]func(context.Context, *client.Client){
	"GetStatus":         func(ctx context.Context, c *client.Client) { _, _ = c.GetStatus(ctx) },
	"GetShards":         func(ctx context.Context, c *client.Client) { _, _ = c.GetShards(ctx) },
	"GetPlacement":      func(ctx context.Context, c *client.Client) { _, _ = c.GetPlacement(ctx, "alice") },
	"GetTop":            func(ctx context.Context, c *client.Client) { _, _ = c.GetTop(ctx, 1) },
	"GetSettings":       func(ctx context.Context, c *client.Client) { _, _ = c.GetSettings(ctx) },
	"Drain":             func(ctx context.Context, c *client.Client) { _, _ = c.Drain(ctx, "n0") },
	"Undrain":           func(ctx context.Context, c *client.Client) { _, _ = c.Undrain(ctx, "n0") },
	"DeclareDead":       func(ctx context.Context, c *client.Client) { _, _ = c.DeclareDead(ctx, "n0", false) },
	"ForceDeclareDead":  func(ctx context.Context, c *client.Client) { _, _ = c.ForceDeclareDead(ctx, "n0", false) },
	"FinalizeUpgrade":   func(ctx context.Context, c *client.Client) { _, _ = c.FinalizeUpgrade(ctx) },
	"AcknowledgeLosses": func(ctx context.Context, c *client.Client) { _, _ = c.AcknowledgeLosses(ctx, time.Time{}) },
	"ChangeSettings": func(ctx context.Context, c *client.Client) {
		_, _ = c.ChangeSettings(ctx, client.Settings{"history-retention": "72h"})
	},
}

// expectOperatorCall checks that only node gets a request of call.
func (p *scriptedPair) expectOperatorCall(
	t *testing.T, call func(context.Context, *client.Client), node *wiretest.Node,
) {
	var requestCount atomic.Int32
	for _, receiver := range []*wiretest.Node{p.source, p.standby} {
		receiver.SetHandler(func(request *wiretest.Request) {
			if requestCount.Add(1); receiver != node {
				t.Errorf("the wrong cluster got %s", request.Body)
			}
			request.Refuse(record.CodeInvalidArgument)
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if call(ctx, p.client); requestCount.Load() == 0 {
		t.Error("no cluster got a request")
	}
}

func TestOperatorsCallsPreferThePrimary(t *testing.T) {
	for name, call := range operatorCalls {
		t.Run(name, func(t *testing.T) {
			runScriptedPair(t, client.Options{}, func(t *testing.T, p *scriptedPair) {
				p.connectToStandby(t)
				p.expectOperatorCall(t, call, p.standby)
				p.source.Restart()
				time.Sleep(time.Second)
				p.expectOperatorCall(t, call, p.source)
				p.switchOver(nil)
				time.Sleep(time.Second)
				p.expectOperatorCall(t, call, p.standby)
			})
			// The client has never dialed the standby, and its welcome is from before the stop.
			runScriptedPair(t, client.Options{}, func(t *testing.T, p *scriptedPair) {
				p.standby.Stop()
				p.expectOperatorCall(t, call, p.source)
				p.standby.Restart()
				p.expectOperatorCall(t, call, p.source)
				p.switchOver(nil)
				time.Sleep(time.Minute)
				p.expectOperatorCall(t, call, p.standby)
			})
			runScriptedPair(t, client.Options{}, func(t *testing.T, p *scriptedPair) {
				p.source.SetWelcome(wire.Welcome{ClusterID: "source", IsStopped: true})
				p.switchOver(nil)
				p.standby.Stop()
				_, err := p.client.GetRoutes(t.Context())
				expectError(t, err)
				p.standby.Restart()
				time.Sleep(time.Second)
				p.expectOperatorCall(t, call, p.standby)
			})
		})
	}
}
