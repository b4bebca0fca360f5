package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// These differ by a swap of two 16-bit words, which keeps TCP's checksum.
const intactValue, damagedValue = "balance 1290", "balance 9012"

func TestWriteThatIsDamagedInTransitIsNotStored(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{NodeCount: 3, ShardCount: 1})
	c := newClient(t, client.Options{Endpoints: cluster.GetEndpoints()})
	var hasDamaged atomic.Bool
	c.SetDialer(func(_ context.Context, network, address string) (net.Conn, error) {
		return dialProxy(network, address, func(target io.Writer, data []byte) {
			if bytes.Contains(data, []byte(intactValue)) && !hasDamaged.Swap(true) {
				data = bytes.Replace(data, []byte(intactValue), []byte(damagedValue), 1)
			}
			_, _ = target.Write(data)
		})
	})
	_, err := c.Put(clustertest.NewContext(t), "alice", "posts", "1", []byte(intactValue))
	expectError(t, err)
	stored, err := c.Get(clustertest.NewContext(t), "alice", "posts", "1")
	expectError(t, err)
	if string(stored.Value) != intactValue {
		err = fmt.Errorf("the stored value is %q, expected %q", stored.Value, intactValue)
	}
	knownbug.ExpectFailure(t, "client-frames-lack-checksum", damagedValue, err)
}
