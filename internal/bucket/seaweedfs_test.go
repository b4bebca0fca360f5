package bucket_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	seaweedStartTimeout = 3 * time.Minute
	// seaweedPortCount is an HTTP and a gRPC port for each of four services.
	seaweedPortCount = 8
)

// openSeaweedFS starts an independent implementation of S3 on loopback.
func openSeaweedFS(t *testing.T) bucket.Store {
	running, endpoint := startSeaweedFS(t)
	ctx, cancel := context.WithTimeout(running, seaweedStartTimeout)
	defer cancel()
	client := servertest.NewSDKClient(endpoint)
	for {
		_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("qshard")})
		if err == nil {
			break
		}
		if (task.Goroutines{}).Sleep(ctx, 100*time.Millisecond) != nil {
			t.Fatalf("create the bucket: %v; last error: %v", context.Cause(ctx), err)
		}
	}
	store := servertest.OpenStore(t, s3store.Config{URL: "s3://qshard/some/prefix", Endpoint: endpoint})
	// The first write creates a volume. From then on, writes block until the master has warmed up.
	for _, key := range []string{"first", "second"} {
		if err := (bucket.Client{Store: store, Runtime: task.Goroutines{}}).Create(ctx, key, []byte(key)); err != nil {
			t.Fatal(err)
		}
	}
	return store
}

// startSeaweedFS runs weed until the test ends, and logs its output if the test fails. The context
// is canceled when the process exits.
func startSeaweedFS(t *testing.T) (running context.Context, endpoint string) {
	binary, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("weed is not on PATH")
	}
	// weed binds its ports over several seconds, during which other tests can take an ephemeral one.
	ports, err := devcluster.ReservePorts(seaweedPortCount)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	directory := t.TempDir()
	var output bytes.Buffer
	command := exec.CommandContext(t.Context(), binary, buildSeaweedArguments(directory, ports.First)...)
	command.Dir, command.Stdout, command.Stderr = directory, &output, &output
	command.Env = []string{
		"HOME=" + directory, "AWS_ACCESS_KEY_ID=" + servertest.Credential,
		"AWS_SECRET_ACCESS_KEY=" + servertest.Credential,
	}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	running, cancel := context.WithCancelCause(context.Background())
	go func() {
		_ = command.Wait() // ProcessState has the result.
		cancel(fmt.Errorf("weed exited (%v)", command.ProcessState))
	}()
	t.Cleanup(func() {
		<-running.Done() // The end of the test's context has killed it.
		if t.Failed() {
			// A fatal error is followed by the stack of every goroutine.
			messages, _, _ := strings.Cut(output.String(), "\ngoroutine ")
			t.Logf("%v; its output:\n%s", context.Cause(running), messages)
		}
		removeSeaweedSockets(ports.First)
	})
	return running, fmt.Sprintf("http://127.0.0.1:%d", ports.First)
}

// buildSeaweedArguments puts the S3 service on firstPort.
func buildSeaweedArguments(directory string, firstPort int) []string {
	arguments := []string{
		"server", "-s3", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-s3.port.iceberg=0", "-master.volumeSizeLimitMB=64", "-volume.max=64",
		// The default of 1% makes the volumes read-only on a large disk with gigabytes free.
		"-volume.minFreeSpace=256MiB",
		// Relative to the working directory, because a socket's path is limited to 107 bytes.
		"-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
	}
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		port := firstPort + 2*index
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, port),
			fmt.Sprintf("-%s.port.grpc=%d", service, port+1))
	}
	return arguments
}

// removeSeaweedSockets removes the gRPC sockets, whose directory is not configurable.
func removeSeaweedSockets(firstPort int) {
	for offset := range seaweedPortCount {
		sockets, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-*-%d.sock", firstPort+offset))
		for _, socket := range sockets {
			_ = os.Remove(socket)
		}
	}
}
