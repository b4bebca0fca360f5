package client_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func TestCallsCompleteWithPollsBeyondSilenceTimeout(t *testing.T) {
	runOnFakeTime(t, func(t *testing.T, network *fakeNetwork) {
		node := wiretest.StartOn(t, 1, 1, network.listen).Nodes[0]
		node.SetHandler(acknowledge)
		c, err := client.New(client.Options{Endpoints: []string{node.Address}, ManualPolling: true})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		c.SetDialer(network.dial)
		// The first write also needs the routes.
		for range 2 {
			call := startAsyncWrite(t, c, newPut("alice"), time.Now().Add(time.Minute))
			for len(call.result) == 0 {
				time.Sleep(5 * time.Second)
				c.Receive()
				c.Flush()
			}
			call.expect()
		}
	})
}
