package rewrites

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/bucketserver"
)

const (
	// standInVariable makes the test binary a stand-in, so that its processor time is not the engine's.
	standInVariable = "QSHARD_REWRITES_STAND_IN"
	s3Settings      = `{"put_latency_ms":[50,500],"get_latency_ms":[50,500],"connection_bytes_per_s":90000000}`
	instantSettings = `{"put_latency_ms":[0,0],"get_latency_ms":[0,0],"connection_bytes_per_s":0}`
)

var standInBinary = flag.String("stand-in-binary", os.Args[0], "the test binary of this package that is the stand-in")

func TestMain(m *testing.M) {
	if os.Getenv(standInVariable) == "" {
		os.Exit(m.Run())
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err == nil {
		fmt.Println("http://" + listener.Addr().String())
		err = bucketserver.Run(ctx, listener, bucketserver.Config{InMemory: true, PreallocatedBytes: 7 << 30})
	}
	if err != nil {
		log.Fatal(err)
	}
}

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// startStandIn returns the URL of a process that ends with the benchmark.
func startStandIn(tb testing.TB) (url string) {
	command := exec.CommandContext(tb.Context(), *standInBinary)
	command.Env, command.Stderr = append(os.Environ(), standInVariable+"=1"), os.Stderr
	_, err := command.StdinPipe()
	requireNoError(tb, err)
	output, err := command.StdoutPipe()
	requireNoError(tb, err)
	requireNoError(tb, command.Start())
	tb.Cleanup(func() { _ = command.Wait() })
	_, err = fmt.Fscanln(output, &url)
	requireNoError(tb, err)
	return url
}

func configureStandIn(tb testing.TB, url, settings string) {
	request, err := http.NewRequestWithContext(tb.Context(), http.MethodPost, url+"/_admin/config",
		strings.NewReader(settings))
	requireNoError(tb, err)
	response, err := http.DefaultClient.Do(request)
	requireNoError(tb, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		tb.Fatalf("the settings %s gave %s", settings, response.Status)
	}
}
