package golden

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	shardCount = 4
	// nodeCount is the fewest nodes whose configurations have witnesses.
	nodeCount    = 6
	pollInterval = 100 * time.Millisecond
)

// expectedAccount is an element of accounts.json. A deleted account has no revision.
type expectedAccount struct {
	Name     string           `json:"name"`
	Revision client.Revision  `json:"revision,omitempty"`
	Records  []expectedRecord `json:"records,omitempty"`
}

// expectedRecord has no revision if it was deleted, or its write was rejected.
type expectedRecord struct {
	Collection string          `json:"collection"`
	Key        string          `json:"key"`
	Revision   client.Revision `json:"revision,omitempty"`
	Value      string          `json:"value,omitempty"`
}

// fixture is a stand-in, and a client of the cluster that was last started on it.
type fixture struct {
	*testing.T
	ctx    context.Context
	server *servertest.Server
	bucket bucket.Client
	client *client.Client
	// earlierAddress is that of the members from before the last start.
	earlierAddress string
}

func newFixture(t *testing.T) *fixture {
	server := servertest.Start(t, bucketserver.Config{InMemory: true})
	return &fixture{
		T: t, ctx: clustertest.NewContext(t), server: server,
		bucket: bucket.Client{Store: server.OpenStore("test"), Runtime: task.Goroutines{}},
	}
}

func (f *fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// startCluster starts nodes on new ports, so nothing proves that the earlier incarnations are dead.
func (f *fixture) startCluster(nodeArguments ...string) *devcluster.Cluster {
	f.earlierAddress = f.redirectMembers()
	ctx, cancel := context.WithCancel(f.ctx)
	var declarer sync.WaitGroup
	defer declarer.Wait()
	defer cancel()
	declarer.Go(func() {
		for f.bucket.Runtime.Sleep(ctx, pollInterval) == nil {
			// A failure is retried, and a lasting one keeps the cluster from becoming ready.
			if err := f.declareDead(ctx, f.earlierAddress); err != nil && !errors.Is(err, bucket.ErrNotFound) {
				f.Log(err)
			}
		}
	})
	cluster := clustertest.Start(f, devcluster.Config{
		NodeCount: nodeCount, ShardCount: shardCount, NodeArguments: nodeArguments,
		BucketURL: "s3://" + bucketserver.DefaultBucket, BucketEndpoint: f.server.URL,
		Environment: []string{
			"AWS_ACCESS_KEY_ID=" + servertest.Credential, "AWS_SECRET_ACCESS_KEY=" + servertest.Credential,
			"AWS_SESSION_TOKEN=", "AWS_PROFILE=", "AWS_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true",
		},
	})
	connected, err := client.New(client.Options{Endpoints: cluster.GetEndpoints()})
	f.check(err)
	f.Cleanup(func() { _ = connected.Close() })
	f.client = connected
	return cluster
}

// redirectMembers points the map's members, whose ports may now belong to any process, at a
// listener that closes every connection. It returns the listener's address.
func (f *fixture) redirectMembers() string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.check(err)
	var acceptor sync.WaitGroup
	acceptor.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = connection.Close()
		}
	})
	f.Cleanup(func() {
		_ = listener.Close()
		acceptor.Wait()
	})
	stored, err := clustermap.Load(f.ctx, f.bucket)
	if !errors.Is(err, bucket.ErrNotFound) {
		f.check(err)
		for index := range stored.Members {
			stored.Members[index].Address, stored.Members[index].Endpoint =
				listener.Addr().String(), listener.Addr().String()
		}
		_, err = clustermap.Swap(f.ctx, f.bucket, stored.Map, stored.ETag)
		f.check(err)
	}
	return listener.Addr().String()
}

// declareDead declares the members at earlierAddress that are down and have no clean seal.
func (f *fixture) declareDead(ctx context.Context, earlierAddress string) error {
	stored, err := clustermap.Load(ctx, f.bucket)
	if err != nil {
		return err
	}
	controller := stored.FindMember(stored.Controller)
	if controller == nil || controller.Address == earlierAddress {
		return nil
	}
	operator, err := client.New(client.Options{Endpoints: []string{controller.Address}})
	if err != nil {
		return err
	}
	defer operator.Close()
	for _, member := range stored.Members {
		if member.Address != earlierAddress || member.State != clustermap.Down {
			continue
		}
		hasSeal, err := logstream.Stream{Client: f.bucket, ID: member.Incarnation}.HasSeal(ctx)
		if err == nil && !hasSeal {
			_, err = operator.ForceDeclareDead(ctx, member.ID, false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
