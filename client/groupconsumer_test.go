package client_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

const contendedLease = time.Second

// contendedGroup has an endless backlog, and another consumer that takes each page as soon as its lease has ended.
type contendedGroup struct {
	mutex sync.Mutex
	// transferDelay is how much of a lease each change has used when its page arrives.
	transferDelay               time.Duration
	leaseEnd                    time.Time
	leasedCount, committedCount int
	pollCount                   int
}

func (g *contendedGroup) serve(request *wiretest.Request) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	parsed, _ := wire.ParseHTTPRequest(request.Body)
	part := wire.HTTPPart{Status: http.StatusOK, Body: []byte("{}")}
	switch {
	case strings.HasSuffix(parsed.Target, "/poll"):
		var body struct {
			Limit int `json:"limit"`
		}
		_ = json.Unmarshal(parsed.Body, &body)
		g.leasedCount, g.pollCount = max(body.Limit, 1), g.pollCount+1
		g.leaseEnd = time.Now().Add(contendedLease - time.Duration(g.leasedCount)*g.transferDelay)
		part.Body = []byte(`{"lease":"0","has_more":true,"changes":[{}` + strings.Repeat(",{}", g.leasedCount-1) + `]}`)
	case time.Now().Before(g.leaseEnd):
		g.committedCount += g.leasedCount
	default:
		part = wire.HTTPPart{Status: http.StatusPreconditionFailed, Body: []byte(`{"code":"condition_failed"}`)}
	}
	request.Reply(wire.AppendHTTPPart(nil, &part))
}

func runWithContendedGroup(t *testing.T, test func(*testing.T, *contendedGroup, *client.Client)) {
	versions, options := []int{wire.MinorVersion, wire.MinorVersion, wire.MinorVersion}, client.Options{}
	runScriptedWith(t, versions, options, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		group := &contendedGroup{}
		for _, node := range cluster.Nodes {
			node.SetHandler(group.serve)
		}
		test(t, group, c)
	})
}

func TestSlowGroupConsumerFitsItsPagesToTheLease(t *testing.T) {
	runWithContendedGroup(t, func(t *testing.T, group *contendedGroup, c *client.Client) {
		const limit = 100
		errDone, pageCount := client.ErrNotFound, 0
		options := client.GroupOptions{Limit: limit, LeaseDuration: contendedLease}
		err := c.ConsumeGroup(t.Context(), "g", options, func(page client.GroupPage) error {
			switch pageCount++; {
			case pageCount <= 3:
				time.Sleep(time.Duration(len(page.Changes)) * contendedLease / 30)
			case pageCount == 4 && group.committedCount == 0:
				t.Error("the slow consumer has committed nothing")
			case pageCount == 10 && len(page.Changes) != limit:
				t.Errorf("a page has %d changes once the consumer is fast, expected %d", len(page.Changes), limit)
			case pageCount > 10:
				return errDone
			}
			return nil
		})
		expectError(t, err, errDone)
	})
}

func TestGroupConsumerOnSlowLinkCommits(t *testing.T) {
	runWithContendedGroup(t, func(t *testing.T, group *contendedGroup, c *client.Client) {
		group.transferDelay = contendedLease / 100
		pageCount := 0
		err := c.ConsumeGroup(t.Context(), "g", client.GroupOptions{LeaseDuration: contendedLease},
			func(client.GroupPage) error {
				if pageCount++; pageCount == 10 {
					return client.ErrNotFound
				}
				return nil
			})
		if expectError(t, err, client.ErrNotFound); group.committedCount == 0 {
			t.Errorf("the consumer has committed none of %d pages", pageCount)
		}
	})
}

func TestGroupConsumerThatCannotCommitOneChangeFails(t *testing.T) {
	runWithContendedGroup(t, func(t *testing.T, _ *contendedGroup, c *client.Client) {
		ctx, cancel := context.WithTimeout(t.Context(), 30*contendedLease)
		defer cancel()
		options := client.GroupOptions{LeaseDuration: contendedLease}
		expectError(t, c.ConsumeGroup(ctx, "g", options, func(client.GroupPage) error {
			time.Sleep(2 * contendedLease)
			return nil
		}), client.ErrConditionFailed)
	})
}

// A read from the committed cursor would make the owners load history that the other consumer has passed.
func TestIdleGroupConsumerDoesNotReadBehindAnotherOne(t *testing.T) {
	versions, options := []int{wire.MinorVersion, wire.MinorVersion, wire.MinorVersion}, client.Options{}
	// The other consumer holds a lease, or is still reading its page.
	for _, isLeased := range []bool{true, false} {
		runScriptedWith(t, versions, options, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
			cursor, _ := change.NewCursor("scripted", scriptedShardCount, 0, 1, time.Now().UnixMicro())
			serve := func(request *wiretest.Request) {
				if request.Type == wire.FrameChanges {
					replyWithCommitPoints(t, request)
					return
				}
				body := fmt.Appendf(nil, `{"partitions":[{"cursor":%q,"leased":%t}]}`, cursor, isLeased)
				if parsed, _ := wire.ParseHTTPRequest(request.Body); strings.HasSuffix(parsed.Target, "/poll") {
					time.Sleep(100 * time.Millisecond)
					body = fmt.Appendf(nil, `{"has_more":%t}`, !isLeased)
				}
				request.Reply(wire.AppendHTTPPart(nil, &wire.HTTPPart{Status: http.StatusOK, Body: body}))
			}
			for _, node := range cluster.Nodes {
				node.SetHandler(serve)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second+50*time.Millisecond)
			defer cancel()
			expectError(t, c.CatchUpGroup(ctx, "g", client.GroupOptions{}, time.Minute, nil), context.DeadlineExceeded)
		})
	}
}

// replyWithCommitPoints fails the test for a request that reads changes.
func replyWithCommitPoints(t *testing.T, request *wiretest.Request) {
	poll, err := change.ParseRequest(request.Body, scriptedShardCount)
	if err != nil || !poll.IsOpening() {
		t.Errorf("the consumer has read changes, with the error %v", err)
		request.Refuse(record.CodeInvalidArgument)
		return
	}
	reply := change.Reply{NowUs: time.Now().UnixMicro()}
	for _, position := range poll.Positions {
		position.NextIndex = 100
		reply.Sections = append(reply.Sections, change.Section{End: position})
	}
	request.Reply(change.AppendReply(nil, &reply))
}

func TestLaggingGroupConsumerPollsWhileItHandlesAPage(t *testing.T) {
	runWithContendedGroup(t, func(t *testing.T, group *contendedGroup, c *client.Client) {
		errIdle := errors.New("no poll ran while the handler had a page with HasMore")
		err := c.ConsumeGroup(t.Context(), "g", client.GroupOptions{}, func(client.GroupPage) error {
			time.Sleep(contendedLease / 2)
			group.mutex.Lock()
			defer group.mutex.Unlock()
			if group.pollCount == 1 {
				return errIdle
			}
			return client.ErrNotFound
		})
		if errors.Is(err, client.ErrNotFound) {
			err = nil
		}
		knownbug.ExpectFailure(t, "group-consumer-reads-no-page-ahead", "no poll ran", err)
	})
}

func TestCatchUpGroupAcceptsTheLongestTimeout(t *testing.T) {
	runWithContendedGroup(t, func(t *testing.T, _ *contendedGroup, c *client.Client) {
		errHandled := client.ErrNotFound
		expectError(t, c.CatchUpGroup(t.Context(), "g", client.GroupOptions{}, math.MaxInt64,
			func(client.GroupPage) error { return errHandled }), errHandled)
	})
}
