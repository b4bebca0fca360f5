package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPollDelayOutlastsRepeatedReceiveAndThenDecays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Options{Endpoints: []string{"127.0.0.1:1"}, ManualPolling: true})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		for _, step := range []struct {
			receiveCount       int
			interval, expected time.Duration
		}{{1, time.Minute, 2 * time.Minute}, {2, 0, 2 * time.Minute}, {4, time.Second, 2 * time.Second}} {
			for range step.receiveCount {
				time.Sleep(step.interval)
				c.Receive()
				c.Flush()
			}
			if delay := c.getPollDelay(); delay != step.expected {
				t.Errorf("the delay is %v after intervals of %v, expected %v", delay, step.interval, step.expected)
			}
		}
	})
}
