package client_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

func newUnpolledClient(t *testing.T, network *fakeNetwork) *client.Client {
	node := wiretest.StartOn(t, 1, 1, network.listen).Nodes[0]
	node.SetHandler(acknowledge)
	c, err := client.New(client.Options{Endpoints: []string{node.Address}, ManualPolling: true})
	if err != nil {
		t.Fatal(err)
	}
	c.SetDialer(network.dial)
	return c
}

func TestCallsCompleteWithPollsBeyondSilenceTimeout(t *testing.T) {
	runOnFakeTime(t, func(t *testing.T, network *fakeNetwork) {
		c := newUnpolledClient(t, network)
		defer c.Close()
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

func TestCallCompletesWithRareFlushes(t *testing.T) {
	runOnFakeTime(t, func(t *testing.T, network *fakeNetwork) {
		c := newUnpolledClient(t, network)
		defer c.Close()
		call := startAsyncWrite(t, c, newPut("alice"), time.Now().Add(time.Minute))
		for second := 1; len(call.result) == 0; second++ {
			time.Sleep(time.Second)
			c.Receive()
			if second%10 == 0 {
				c.Flush()
				time.Sleep(5 * time.Second)
			}
		}
		call.expect()
	})
}
