//go:build unix

package client_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// nodeCountVariable makes BenchmarkNodeProcess serve. The nodes run in a child process, so that the
// benchmark's own CPU time is the client's alone.
const nodeCountVariable = "QSHARD_TEST_SCRIPTED_NODE_COUNT"

func BenchmarkNodeProcess(b *testing.B) {
	nodeCount, err := strconv.Atoi(os.Getenv(nodeCountVariable))
	if err != nil {
		b.Skip("other benchmarks run this one in a child process")
	}
	cluster := wiretest.Start(b, nodeCount, 4096)
	var owners []int
	for index, node := range cluster.Nodes {
		node.SetHandler(func(request *wiretest.Request) { request.Acknowledge(record.Position{Epoch: 1, Index: 1}) })
		owners = append(owners, index)
	}
	cluster.Announce(cluster.AssignShards(owners...))
	fmt.Println(cluster.Nodes[0].Address)
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func connectToNodeProcess(b *testing.B, nodeCount int) *client.Client {
	command := exec.Command(os.Args[0],
		"-test.run=^$", "-test.bench=^BenchmarkNodeProcess$", "-test.benchtime=1x", "-test.cpu=2")
	command.Env = append(os.Environ(), fmt.Sprintf("%s=%d", nodeCountVariable, nodeCount))
	input, _ := command.StdinPipe()
	output, _ := command.StdoutPipe()
	if err := command.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _, _ = input.Close(), command.Wait() })
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "127.0.0.1:") {
			return newClient(b, client.Options{Endpoints: []string{lines.Text()}})
		}
	}
	b.Fatal("the child process printed no address")
	return nil
}

// reportCPU reports the process's CPU time from now until the returned function is called.
func reportCPU(b *testing.B) func() {
	getCPUTime := func() int64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	start := getCPUTime()
	b.ReportAllocs()
	return func() { b.ReportMetric(float64(getCPUTime()-start)/float64(b.N), "cpu-ns/op") }
}

// BenchmarkWriteAsync sends 1 KB writes from one goroutine, in a burst each millisecond or with no pause.
func BenchmarkWriteAsync(b *testing.B) {
	const maxPendingCount = 4096
	accounts := make([]string, 1<<16)
	for index := range accounts {
		accounts[index] = fmt.Sprintf("did:plc:%024d", index)
	}
	for _, nodeCount := range []int{6, 60} {
		for _, rate := range []int{60_000, 250_000, 0} {
			b.Run(fmt.Sprintf("nodes=%d/rate=%d", nodeCount, rate), func(b *testing.B) {
				c := connectToNodeProcess(b, nodeCount)
				operations := []client.Operation{
					{Collection: "app.bsky.feed.post", Key: "3jzfcijpj2z2a", Value: make([]byte, 1024)},
				}
				var pending sync.WaitGroup
				done := func(_ client.Revision, err error) {
					if err != nil {
						b.Error(err)
					}
					pending.Done()
				}
				defer reportCPU(b)()
				start, pace := time.Now(), newPacer(rate)
				for index := 0; b.Loop(); index++ {
					pace(index)
					if rate == 0 && index%maxPendingCount == 0 {
						pending.Wait()
					}
					pending.Add(1)
					c.WriteAsync(client.Write{
						Account: accounts[index%len(accounts)], Operations: operations,
					}, start.Add(time.Hour), done)
				}
				pending.Wait()
			})
		}
	}
}

// BenchmarkPut measures the round trip of a lone synchronous write.
func BenchmarkPut(b *testing.B) {
	c := connectToNodeProcess(b, 1)
	value := make([]byte, 1024)
	defer reportCPU(b)()
	for b.Loop() {
		if _, err := c.Put(b.Context(), "alice", "posts", "1", value); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkPutAtRate starts a goroutine for each write, as a server does, at a fixed rate.
func BenchmarkPutAtRate(b *testing.B) {
	for _, nodeCount := range []int{6, 60} {
		for _, rate := range []int{5000, 30_000, 120_000} {
			b.Run(fmt.Sprintf("nodes=%d/rate=%d", nodeCount, rate), func(b *testing.B) {
				c, value := connectToNodeProcess(b, nodeCount), make([]byte, 250)
				var pending sync.WaitGroup
				defer reportCPU(b)()
				pace := newPacer(rate)
				for index := 0; b.Loop(); index++ {
					pace(index)
					pending.Go(func() {
						if _, err := c.Put(context.Background(), strconv.Itoa(index), "posts", "1", value); err != nil {
							b.Error(err)
						}
					})
				}
				pending.Wait()
			})
		}
	}
}

// BenchmarkPutConcurrently has callers that each wait for one write at a time.
func BenchmarkPutConcurrently(b *testing.B) {
	for _, callerCount := range []int{8, 64, 1024} {
		b.Run(fmt.Sprint("callers=", callerCount), func(b *testing.B) {
			c, value := connectToNodeProcess(b, 6), make([]byte, 250)
			var callers sync.WaitGroup
			defer reportCPU(b)()
			for first := range callerCount {
				callers.Go(func() {
					for index := first; index < b.N; index += callerCount {
						if _, err := c.Put(context.Background(), strconv.Itoa(index), "posts", "1", value); err != nil {
							b.Error(err)
						}
					}
				})
			}
			callers.Wait()
		})
	}
}

// newPacer returns a function that waits until a call is due, in bursts of a millisecond. Rate 0 never waits.
func newPacer(rate int) func(index int) {
	start, dueCount := time.Now(), 0
	return func(index int) {
		for rate > 0 && index >= dueCount {
			time.Sleep(time.Millisecond)
			dueCount = int(time.Since(start).Seconds() * float64(rate))
		}
	}
}
