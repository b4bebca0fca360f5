package client_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func TestGatewayGeneratesIDsByTheClustersTime(t *testing.T) {
	runScripted(t, client.Options{}, func(t *testing.T, cluster *wiretest.Cluster, c *client.Client) {
		node := cluster.Nodes[0]
		loadRoutes(t, c, "alice", node)
		for _, offset := range []time.Duration{2 * time.Minute, -2 * time.Minute} {
			client.Gateway{Client: c}.SetClusterTime(time.Now().Add(offset).UnixMilli())
			time.Sleep(time.Second)
			expectedMs := time.Now().Add(offset).UnixMilli()
			pending := startWrite(t, c, newPut("alice"))
			request := node.Receive()
			if actualMs := record.ViewWrite(request.Body).ID.TimeMs(); actualMs != expectedMs {
				t.Errorf("the ID has the time %d, expected %d", actualMs, expectedMs)
			}
			request.Refuse(record.CodeConditionFailed)
			pending.expect(client.ErrConditionFailed)
		}
	})
}
