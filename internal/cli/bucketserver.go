package cli

import (
	"context"
	"fmt"
	"net"

	"github.com/wuhollow/qshard/internal/cli/bucketserver"
)

// BucketServerCommand runs the S3 stand-in.
type BucketServerCommand struct {
	Listen   string `default:"127.0.0.1:7400" help:"Address to listen on."`
	Insecure bool   `help:"Allow a --listen address off loopback. Anyone who can connect can read and write all objects."`
	Bucket   string `default:"qshard" env:"QSHARD_BUCKET_NAME" help:"Name of the bucket that exists at start."`

	Dir         string   `group:"Storage" type:"path" help:"Keep the objects in this directory."`
	TrashDir    string   `group:"Storage" type:"path" help:"With --dir, move the files of deleted and replaced objects to this directory on the same file system."`
	InMemory    bool     `group:"Storage" help:"Keep the objects in memory instead, and lose them at exit."`
	MemoryLimit ByteSize `group:"Storage" placeholder:"SIZE" env:"QSHARD_BUCKET_MEMORY_LIMIT" help:"With --in-memory, refuse PUTs once the objects take this much (default: no limit)."`
	Preallocate ByteSize `group:"Storage" placeholder:"SIZE" help:"With --in-memory, touch this much memory before serving, for benchmarks."`
	Upstream    []string `group:"Storage" placeholder:"URL" help:"Spread the objects over these bucket servers instead. Their order decides which one holds a key."`

	Settings bucketserver.Settings `embed:"" group:"Latency, limits and faults"`

	ConnectionBandwidth ByteSize `group:"Latency, limits and faults" default:"90MB" placeholder:"SIZE" help:"Bytes a second for each connection; 0 is no limit (default: ${default})."`
}

// Run serves until ctx ends.
func (c *BucketServerCommand) Run(ctx context.Context) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", c.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	c.Settings.ConnectionBytesPerS = int64(c.ConnectionBandwidth)
	return bucketserver.Run(ctx, listener, bucketserver.Config{
		Upstreams:         c.Upstream,
		InMemory:          c.InMemory,
		MemoryLimitBytes:  int64(c.MemoryLimit),
		PreallocatedBytes: int64(c.Preallocate),
		Directory:         c.Dir,
		TrashDirectory:    c.TrashDir,
		Bucket:            c.Bucket,
		Insecure:          c.Insecure,
		Settings:          c.Settings,
	})
}
