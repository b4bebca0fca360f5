package bucketserver_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
)

// BenchmarkTransfer measures the client and the server together, with no injected latency. Each PUT
// replaces an object, so the stored size is steady.
func BenchmarkTransfer(b *testing.B) {
	for _, mode := range []string{"memory", "disk", "spread"} {
		for _, sizeBytes := range []int{4 << 10, 8 << 20} {
			for _, method := range []string{"put", "get"} {
				b.Run(fmt.Sprintf("%s/%dKiB/%s", mode, sizeBytes>>10, method), func(b *testing.B) {
					server := servertest.StartSpread(b, 2)
					if mode != "spread" {
						server = servertest.Start(b, bucketserver.Config{
							InMemory: mode == "memory", Directory: b.TempDir(),
						})
					}
					benchmarkTransfer(b, server.OpenStore("benchmark"), method == "put", sizeBytes)
				})
			}
		}
	}
}

func benchmarkTransfer(b *testing.B, store bucket.Store, isPut bool, sizeBytes int) {
	ctx := bucket.WithPriority(b.Context(), bucket.PriorityCompaction)
	data := make([]byte, sizeBytes)
	rand.Read(data)
	b.SetBytes(int64(sizeBytes))
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		key := rand.Text()
		etag, err := store.Put(ctx, key, data, "")
		for err == nil && iterations.Next() {
			if isPut {
				etag, err = store.Put(ctx, key, data, etag)
			} else {
				_, err = store.Get(ctx, key, bucket.Range{})
			}
		}
		if err != nil {
			b.Error(err)
		}
	})
}
