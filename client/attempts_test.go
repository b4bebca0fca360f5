package client_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

var groupChanges = map[string]func(context.Context, *client.Client) error{
	"deletion": func(ctx context.Context, c *client.Client) error { return c.DeleteGroup(ctx, "g") },
	"restart":  func(ctx context.Context, c *client.Client) error { return c.RestartGroup(ctx, "g") },
	"commit":   func(ctx context.Context, c *client.Client) error { return c.CommitGroup(ctx, "g", "lease") },
}

func pollGroup(ctx context.Context, c *client.Client) error {
	_, err := c.PollGroup(ctx, "g", client.GroupOptions{})
	return err
}

// runAttempts answers each attempt of call with the next of codes, where "" is no answer. It returns all attempts.
func runAttempts(
	t *testing.T, minorVersions []int, call func(context.Context, *client.Client) error, codes []string,
	expected ...error,
) (attempts []wire.HTTPRequest) {
	var mutex sync.Mutex
	handle := func(request *wiretest.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		attempt, _ := wire.ParseHTTPRequest(request.Body)
		attempts = append(attempts, attempt)
		part := wire.HTTPPart{Status: http.StatusOK, Body: []byte("{}")}
		if code := codes[min(len(attempts), len(codes))-1]; code == "" {
			return
		} else if code != "ok" {
			part = wire.HTTPPart{Status: http.StatusBadRequest, Body: []byte(`{"code":"` + code + `"}`)}
		}
		request.Reply(wire.AppendHTTPPart(nil, &part))
	}
	var options client.Options
	runScriptedWith(t, minorVersions, options, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		for _, node := range cluster.Nodes {
			node.SetHandler(handle)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		expectError(t, call(ctx, c), expected...)
	})
	return attempts
}

func TestRepeatHasTheRequestIDOfTheAmbiguousAttempt(t *testing.T) {
	for _, call := range []func(context.Context, *client.Client) error{
		groupChanges["deletion"], groupChanges["commit"], pollGroup,
	} {
		for _, ambiguous := range []string{"", "outcome_unknown"} {
			attempts := runAttempts(t, []int{3, 3}, call, []string{"unavailable", ambiguous, "unavailable", "ok"})
			for index, attempt := range attempts {
				isSameID := attempt.ID == attempts[1].ID
				if !attempt.ID.IsValid() || isSameID != (index > 0) || attempt.IsRepeat != (index > 1) {
					t.Errorf("attempt %d is %+v, after the ambiguous one had the ID %x", index, attempt, attempts[1].ID)
				}
			}
		}
	}
}

func TestErrorAfterUnansweredAttemptLeavesTheOutcomeOpen(t *testing.T) {
	for _, call := range groupChanges {
		for _, code := range []string{"invalid_argument", "request_expired", "unauthenticated", "data_corrupt"} {
			runAttempts(t, []int{3, 3}, call, []string{"", code}, client.ErrOutcomeUnknown)
			runAttempts(t, []int{3, 3}, call, []string{"unavailable", code}, record.Errorf(record.ParseCode(code), ""))
		}
	}
	runAttempts(t, []int{3, 3}, groupChanges["commit"], []string{"", "condition_failed"}, client.ErrConditionFailed)
}

func TestUnansweredChangeIsNotRepeatedWithoutRequestID(t *testing.T) {
	for name, call := range groupChanges {
		attempts := runAttempts(t, []int{2, 2}, call, []string{"", "ok"}, client.ErrOutcomeUnknown)
		if len(attempts) != 1 {
			t.Errorf("the %s had the attempts %+v, expected one", name, attempts)
		}
	}
	runAttempts(t, []int{2, 2}, pollGroup, []string{"", "ok"})
}

func TestPollReplacesItsExpiredRequestID(t *testing.T) {
	attempts := runAttempts(t, []int{3, 3}, pollGroup, []string{"", "request_expired", "ok"})
	if attempts[2].ID == attempts[0].ID || attempts[2].IsRepeat {
		t.Errorf("the attempts are %+v, expected a new ID in the last", attempts)
	}
}

func TestHedgedDrainRequestsShareTheirID(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		seen := map[record.RequestID]bool{{}: true}
		for _, call := range []func(context.Context, string) (client.Impact, error){c.Drain, c.Undrain, c.Drain} {
			pending := startCall(t, func(ctx context.Context) error {
				_, err := call(ctx, "n1")
				return err
			})
			abandoned, first := receiveAdminRequest(t, cluster.Nodes[0])
			hedge, second := receiveAdminRequest(t, cluster.Nodes[1])
			hedge.Reply([]byte("{}"))
			pending.expect()
			abandoned.Reply([]byte("{}"))
			if first.ID != second.ID || seen[first.ID] {
				t.Errorf("the attempts have the IDs %x and %x, expected the same new one", first.ID, second.ID)
			}
			seen[first.ID] = true
		}
	})
}
