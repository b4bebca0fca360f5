package client_test

import (
	"context"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func TestRefusalOfDeclarationYieldsToEarlierAttempt(t *testing.T) {
	for name, test := range map[string]struct {
		reply    func(*wiretest.Request)
		expected []error
	}{
		"applied": {func(request *wiretest.Request) { request.Reply([]byte(`{}`)) }, nil},
		"dropped": {
			func(request *wiretest.Request) { request.Reply([]byte(`{"dropped":true}`)) },
			[]error{client.ErrInvalidArgument, client.ErrDeclarationDropped},
		},
		"unknown": {
			func(request *wiretest.Request) { request.Refuse(record.CodeOutcomeUnknown) },
			[]error{client.ErrOutcomeUnknown},
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
				for _, node := range cluster.Nodes[1:] {
					node.SetHandler(func(request *wiretest.Request) { request.Refuse(record.CodeInvalidArgument) })
				}
				pending := startCall(t, func(ctx context.Context) error {
					_, err := c.DeclareDead(ctx, "n1", false)
					return err
				})
				answerDryRun(t, cluster.Nodes[0], `{}`)
				first := cluster.Nodes[0].Receive()
				time.Sleep(1500 * time.Millisecond) // The client asks a second node after a second.
				test.reply(first)
				pending.expect(test.expected...)
			})
		})
	}
}

func receiveAdminRequest(t *testing.T, node *wiretest.Node) (call *wiretest.Request, request status.Request) {
	t.Helper()
	call = node.Receive()
	if err := json.Unmarshal(call.Body, &request); err != nil {
		t.Fatal(err)
	}
	return call, request
}

func answerDryRun(t *testing.T, node *wiretest.Node, reply string) {
	t.Helper()
	call, request := receiveAdminRequest(t, node)
	if !request.DryRun {
		t.Fatalf("the request is %s, expected a dry run", call.Body)
	}
	call.Reply([]byte(reply))
}

func TestEveryAttemptOfDeclarationNamesSameProcesses(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		pending := startCall(t, func(ctx context.Context) error {
			_, err := c.DeclareDead(ctx, "n1", false)
			return err
		})
		answerDryRun(t, cluster.Nodes[0], `{"incarnations":[7]}`)
		for index, node := range cluster.Nodes[:2] {
			call, request := receiveAdminRequest(t, node)
			if request.DryRun || !slices.Equal(request.Incarnations, []uint64{7}) {
				t.Errorf("node %d received %s, expected a declaration of incarnation 7", index, call.Body)
			}
			if index == 1 {
				call.Reply([]byte(`{}`))
			}
		}
		pending.expect()
	})
}

func TestEveryAttemptOfAcknowledgementNamesLastReport(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		pending := startCall(t, func(ctx context.Context) error {
			_, err := c.AcknowledgeLosses(ctx, time.Time{})
			return err
		})
		answerDryRun(t, cluster.Nodes[0], `{"report_count":1,"through":"1970-01-01T00:00:09Z"}`)
		call, request := receiveAdminRequest(t, cluster.Nodes[0])
		if request.DryRun || request.Through.Unix() != 9 {
			t.Errorf("the request is %s, expected an acknowledgement through Unix time 9", call.Body)
		}
		call.Reply([]byte(`{}`))
		pending.expect()
	})
}

func TestDroppedDeclarationYieldsToEarlierAttempt(t *testing.T) {
	replyDropped := func(request *wiretest.Request) { request.Reply([]byte(`{"dropped":true}`)) }
	dropped := []error{client.ErrInvalidArgument, client.ErrDeclarationDropped}
	for name, test := range map[string]struct {
		reply    func(*wiretest.Request)
		expected []error
	}{
		"applied": {func(request *wiretest.Request) { request.Reply([]byte(`{}`)) }, nil},
		"dropped": {replyDropped, dropped},
		"refused": {func(request *wiretest.Request) { request.Refuse(record.CodeInvalidArgument) }, dropped},
		"unknown": {
			func(request *wiretest.Request) { request.Refuse(record.CodeOutcomeUnknown) },
			[]error{client.ErrOutcomeUnknown},
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
				for _, node := range cluster.Nodes[1:] {
					node.SetHandler(replyDropped)
				}
				pending := startCall(t, func(ctx context.Context) error {
					_, err := c.DeclareDead(ctx, "n1", false)
					return err
				})
				answerDryRun(t, cluster.Nodes[0], `{}`)
				first := cluster.Nodes[0].Receive()
				time.Sleep(1500 * time.Millisecond) // The client asks a second node after a second.
				test.reply(first)
				pending.expect(test.expected...)
			})
		})
	}
}
