package node

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func TestHandshakeIsStaleAfterLongQueueOrClose(t *testing.T) {
	t.Parallel()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, dialErr := net.Dial("tcp", listener.Addr().String())
	time.Sleep(maxHandshakeQueueTime + 100*time.Millisecond)
	accepted, err := listener.AcceptTCP()
	if err != nil || dialErr != nil {
		t.Fatal(err, dialErr)
	}
	defer accepted.Close()
	if _, isAbandoned := inspectQueued(accepted); isAbandoned || !isHandshakeStale(accepted) {
		t.Errorf("a connection that has waited in the queue is not stale, or is abandoned (%v)", isAbandoned)
	}
	clustertest.WaitUntil(t, func() error {
		if _, err := dialed.Write([]byte{0}); err != nil || isHandshakeStale(accepted) {
			return errors.Join(errors.New("a connection with new input is stale"), err)
		}
		return nil
	})
	_ = dialed.Close()
	clustertest.WaitUntil(t, func() error {
		if _, isAbandoned := inspectQueued(accepted); !isAbandoned {
			return errors.New("a closed connection is not abandoned")
		}
		return nil
	})
}
