package client_test

import (
	"errors"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

const hotAccount = "hot"

// pacedNode refuses all writes until readyTime. It then answers those of hotAccount at a fixed rate, and
// refuses them as a node's pacer does. It answers other accounts at once.
type pacedNode struct {
	readyTime time.Time
	interval  time.Duration
	// cause is record.CauseNone for a node of the previous release.
	cause record.Cause
	// lastReplyTime is when the last queued write is answered.
	lastReplyTime time.Time
}

func (n *pacedNode) handleRequest(request *wiretest.Request) {
	const maxPacingDelay = 500 * time.Millisecond
	now := time.Now()
	switch delay := max(n.lastReplyTime.Sub(now), 0) + n.interval; {
	case now.Before(n.readyTime):
		request.Refuse(record.CodeUnavailable)
	case string(request.Write().Account) != hotAccount:
		acknowledge(request)
	case delay > maxPacingDelay:
		request.Fail(record.NewRefusal(record.CodeUnavailable,
			n.cause, maxPacingDelay/2, "the account's queue is full"))
	default:
		retained := request.Clone()
		n.lastReplyTime = now.Add(delay)
		time.AfterFunc(delay, func() { acknowledge(retained) })
	}
}

// writeResults summarizes some asynchronous writes.
type writeResults struct {
	pending      sync.WaitGroup
	mutex        sync.Mutex
	longestWait  time.Duration
	refusalCount int
}

func (r *writeResults) startWrite(t *testing.T, c *client.Client, account string) {
	write, startTime := newPut(account), time.Now()
	write.Operations[0].Value = make([]byte, 1024)
	r.pending.Add(1)
	c.WriteAsync(write, startTime.Add(time.Minute), func(_ client.Revision, err error) {
		defer r.pending.Done()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.longestWait = max(r.longestWait, time.Since(startTime))
		if errors.Is(err, client.ErrBufferFull) {
			r.refusalCount++
		} else if err != nil {
			t.Errorf("a write to account %s failed: %v", account, err)
		}
	})
}

// The rates and the longer outage are those of one of 16 clients in a recorded failover.
// See journal/decisions/storms.md.
func TestBacklogOfHotAccountBoundsEveryWait(t *testing.T) {
	const hotWritesPerSecond, hotWritesPerOther, detectionTime = 570, 10, 1400 * time.Millisecond
	for _, test := range []struct {
		outage, maxHotWait time.Duration
		answersPerSecond   int
		cause              record.Cause
	}{
		{4200 * time.Millisecond, 9 * time.Second, 250, record.CauseNone},
		{1500 * time.Millisecond, 7 * time.Second, 250, record.CauseNone},
		{1500 * time.Millisecond, 2 * time.Second, 1000, record.CauseNone},
		{4200 * time.Millisecond, 9 * time.Second, 250, record.CauseAccount},
		{1500 * time.Millisecond, 7 * time.Second, 250, record.CauseAccount},
		{1500 * time.Millisecond, 2 * time.Second, 1000, record.CauseAccount},
	} {
		t.Run(fmt.Sprintf("outage=%v,rate=%d,cause=%d",
			test.outage, test.answersPerSecond, test.cause), func(t *testing.T) {
			versions := []int{1, 1, 1}
			if test.cause == record.CauseNone {
				versions = []int{0, 0, 0}
			}
			runScriptedWith(t, versions, client.Options{FailFastWhenFull: true},
				func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
					loadRoutes(t, c, hotAccount, cluster.Nodes[0])
					newOwner := &pacedNode{
						readyTime: time.Now().Add(test.outage),
						interval:  time.Second / time.Duration(test.answersPerSecond),
					}
					newOwner.cause = test.cause
					cluster.Nodes[0].SetHandler(func(*wiretest.Request) {})
					cluster.Nodes[0].SetPaused(true)
					cluster.Nodes[1].SetHandler(newOwner.handleRequest)
					time.AfterFunc(detectionTime, func() { cluster.Announce(cluster.AssignShards(1)) })
					var hot, others writeResults
					for index := range 15 * hotWritesPerSecond {
						hot.startWrite(t, c, hotAccount)
						if index%hotWritesPerOther == 0 {
							others.startWrite(t, c, strconv.Itoa(index))
						}
						time.Sleep(time.Second / hotWritesPerSecond)
					}
					hot.pending.Wait()
					others.pending.Wait()
					t.Logf("the hot account waited %v with %d refusals, and the others %v with %d",
						hot.longestWait, hot.refusalCount, others.longestWait, others.refusalCount)
					mayRefuse := test.answersPerSecond < hotWritesPerSecond
					if hot.longestWait > test.maxHotWait || hot.refusalCount > 0 && !mayRefuse {
						t.Errorf(
							"expected the hot account to wait at most %v, "+
								"and refusals only beyond the node's rate", test.maxHotWait)
					}
					maxWait := test.outage + 500*time.Millisecond
					if others.longestWait > maxWait || others.refusalCount > 0 {
						t.Errorf("expected the other accounts to wait at most %v, with no refusal", maxWait)
					}
				})
		})
	}
}
