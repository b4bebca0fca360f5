package main

import (
	"context"
	"log"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

const (
	// endpointsVariable makes the test binary a consumer of that cluster.
	endpointsVariable = "SOCIAL_TEST_CONSUMER_ENDPOINTS"
	testLeaseDuration = time.Second
)

func TestMain(m *testing.M) {
	endpoints := os.Getenv(endpointsVariable)
	if endpoints == "" {
		os.Exit(m.Run())
	}
	c, err := client.New(client.Options{Endpoints: strings.Split(endpoints, ",")})
	if err == nil {
		err = Store{c}.ConsumeChanges(context.Background(), testLeaseDuration)
	}
	log.Fatal(err)
}

// fixture is a cluster with a Store.
type fixture struct {
	Store
	t       *testing.T
	ctx     context.Context
	cluster *devcluster.Cluster
}

func startFixture(t *testing.T, nodeCount int) *fixture {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Config{NodeCount: nodeCount, ShardCount: 8})
	c, err := client.New(client.Options{Endpoints: cluster.GetEndpoints()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return &fixture{Store{c}, t, clustertest.NewContext(t), cluster}
}

func (f *fixture) requireSuccess(errs ...error) {
	f.t.Helper()
	for _, err := range errs {
		if err != nil {
			f.t.Fatal(err)
		}
	}
}

func (f *fixture) registerUser(handle string) string {
	f.t.Helper()
	user, err := f.RegisterUser(f.ctx, handle)
	f.requireSuccess(err)
	return user
}

func (f *fixture) getProfile(user string) Profile {
	f.t.Helper()
	profile, err := f.GetProfile(f.ctx, user)
	f.requireSuccess(err)
	return profile
}

// startConsumer returns a process that must not end unless it is killed.
func (f *fixture) startConsumer() *os.Process {
	command := exec.CommandContext(f.t.Context(), os.Args[0])
	command.Env = append(os.Environ(), endpointsVariable+"="+strings.Join(f.cluster.GetEndpoints(), ","))
	var output strings.Builder
	command.Stderr = &output
	f.requireSuccess(command.Start())
	f.t.Cleanup(func() {
		if err := command.Wait(); command.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
			f.t.Errorf("a consumer ended with %v: %s", err, output.String())
		}
	})
	return command.Process
}
