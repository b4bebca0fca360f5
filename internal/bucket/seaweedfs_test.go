package bucket_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/s3store"
	"github.com/wuhollow/qshard/internal/task"
)

const seaweedStartTimeout = 60 * time.Second

// openSeaweedFS starts an independent implementation of S3 on loopback.
func openSeaweedFS(t *testing.T) bucket.Store {
	binary, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("weed is not on PATH")
	}
	directory := t.TempDir()
	arguments := []string{
		"server", "-s3", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-s3.port.iceberg=0", "-master.volumeSizeLimitMB=64", "-volume.max=64",
		"-filer.localSocket=" + filepath.Join(directory, "filer.sock"), "-s3.localSocket=" + filepath.Join(directory, "s3.sock"),
	}
	ports := findFreePorts(t, 8)
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, ports[2*index]), fmt.Sprintf("-%s.port.grpc=%d", service, ports[2*index+1]))
	}
	command := exec.CommandContext(t.Context(), binary, arguments...)
	command.Dir = directory
	command.Env = []string{"HOME=" + directory, "AWS_ACCESS_KEY_ID=" + servertest.Credential, "AWS_SECRET_ACCESS_KEY=" + servertest.Credential}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = command.Wait() // The end of the test's context has killed it.
		for _, port := range ports {
			sockets, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-*-%d.sock", port))
			for _, socket := range sockets {
				_ = os.Remove(socket)
			}
		}
	})

	endpoint := fmt.Sprintf("http://127.0.0.1:%d", ports[0])
	ctx, cancel := context.WithTimeout(t.Context(), seaweedStartTimeout)
	defer cancel()
	client := servertest.NewSDKClient(endpoint)
	for {
		if _, err = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("qshard")}); err == nil {
			break
		}
		if (task.Goroutines{}).Sleep(ctx, 100*time.Millisecond) != nil {
			t.Fatalf("create the bucket: %v", err)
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

func findFreePorts(t *testing.T, count int) (ports []int) {
	for range count {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		ports = append(ports, listener.Addr().(*net.TCPAddr).Port)
	}
	return ports
}
