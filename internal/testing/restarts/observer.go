package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/status"
)

const pollInterval = 200 * time.Millisecond

// observations has the peaks of status and of the stored map. Shares are relative to the mean of all nodes.
type observations struct {
	peakShare, finalShare                          float64
	underReplicatedCount                           int
	mapCount, mapBytes, memberCount, historyLength int
}

func (o observations) String() string {
	return fmt.Sprintf("largest owned share %.2f, at the end %.2f; under-replicated %d; %d maps of up to %d KiB, %d members and %d configurations a shard",
		o.peakShare, o.finalShare, o.underReplicatedCount, o.mapCount, o.mapBytes>>10, o.memberCount, o.historyLength)
}

// startObserver polls status and the map until stop is called.
func startObserver(ctx context.Context, cluster *devcluster.Cluster) (stop func() observations) {
	ctx, cancel := context.WithCancel(ctx)
	var o observations
	var pollers sync.WaitGroup
	startPoller := func(servers []string, path string, observe func(body []byte)) {
		pollers.Go(func() {
			for count := 0; ctx.Err() == nil; count++ {
				if statusCode, body := fetchURL(ctx, servers[count%len(servers)]+path); statusCode == http.StatusOK {
					observe(body)
				}
				time.Sleep(pollInterval)
			}
		})
	}
	startPoller(cluster.GetEndpoints(), "/v1/status", o.observeStatus)
	startPoller([]string{cluster.Bucket.URL}, strings.TrimPrefix(cluster.Bucket.Location, "s3:/")+"/"+clustermap.Key, o.observeMap)
	return func() observations {
		cancel()
		pollers.Wait()
		return o
	}
}

func (o *observations) observeStatus(body []byte) {
	var cluster status.Cluster
	if json.Unmarshal(body, &cluster) != nil {
		return
	}
	o.finalShare = 0
	for _, node := range cluster.Nodes {
		o.finalShare = max(o.finalShare, float64(node.OwnedShards*len(cluster.Nodes))/float64(cluster.Shards.Total))
	}
	o.peakShare, o.underReplicatedCount = max(o.peakShare, o.finalShare), max(o.underReplicatedCount, cluster.Shards.UnderReplicated)
}

func (o *observations) observeMap(body []byte) {
	m, err := clustermap.Decode(body)
	if err != nil {
		return
	}
	o.mapCount, o.mapBytes, o.memberCount = int(m.Version), max(o.mapBytes, len(body)), max(o.memberCount, len(m.Members))
	for _, shard := range m.Shards {
		o.historyLength = max(o.historyLength, len(shard.Configs))
	}
}

// fetchURL returns the status code 0 if there is no whole response, as from a node that is restarting.
func fetchURL(ctx context.Context, url string) (statusCode int, body []byte) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, nil
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, body
}
