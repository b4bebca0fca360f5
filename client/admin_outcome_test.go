package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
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
				first := cluster.Nodes[0].Receive()
				time.Sleep(1500 * time.Millisecond) // The client asks a second node after a second.
				test.reply(first)
				pending.expect(test.expected...)
			})
		})
	}
}
