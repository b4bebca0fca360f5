package core

import (
	"testing"
	"time"
)

// With the bucket down, a forced stop never reaches the map.
func TestWelcomeNamesStopThatTheMapLacks(t *testing.T) {
	f := newFixture(t)
	if f.advance(time.Second); f.core.DescribeCluster().IsStopped {
		t.Fatal("the cluster is stopped before the request")
	}
	f.core.requestStop("standby", true)
	if f.advance(time.Second); !f.core.DescribeCluster().IsStopped || f.core.GetMap().StoppedFor != "" {
		t.Errorf("the welcome is %+v, expected a stop that only this process knows of", f.core.DescribeCluster())
	}
}
