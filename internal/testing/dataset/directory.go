package dataset

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
)

// Source keeps built data sets, each as the directory of a stand-in.
type Source struct {
	Accounts `embed:""`
	DataDir  string `default:"dist/aged" help:"Directory that keeps each data set once it is built."`
	Format   int    `default:"${newest_format}" help:"Format version of the data set, and so of the cluster."`
}

// Install builds the data set unless it exists, and makes it the content of a new directory on the
// same file system. It uses hard links, since a stand-in never changes a file.
func (s *Source) Install(ctx context.Context, shape Shape, directory string, output io.Writer) (int64, error) {
	name := fmt.Sprintf("format-%d-accounts-%d-records-%d-shards-%d",
		s.Format, shape.CountAccounts(), shape.Records, shape.CountShards())
	if shape.TimeKeys {
		name += "-time-keys"
	}
	source := filepath.Join(s.DataDir, name)
	if err := s.buildOnce(ctx, shape, source, output); err != nil {
		return 0, err
	}
	return linkObjects(source, directory)
}

// buildOnce waits for a concurrent build, and resumes an interrupted one.
func (s *Source) buildOnce(ctx context.Context, shape Shape, directory string, output io.Writer) error {
	if err := os.MkdirAll(s.DataDir, 0o755); err != nil {
		return err
	}
	lock, err := os.Create(directory + ".lock")
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	partial := directory + ".partial"
	if err := serveDirectory(ctx, partial, func(ctx context.Context, config s3store.Config) error {
		return Build(ctx, config, shape, Whole, s.Format, output)
	}); err != nil {
		return err
	}
	return os.Rename(partial, directory)
}

// serveDirectory runs a stand-in on directory for the time of use.
func serveDirectory(ctx context.Context, directory string, use func(context.Context, s3store.Config) error) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	serverErrs := make(chan error, 1)
	ctx, stop := context.WithCancel(ctx)
	go func() {
		defer stop()
		serverErrs <- bucketserver.Run(ctx, listener, bucketserver.Config{Directory: directory})
	}()
	err = use(ctx, s3store.Config{
		URL: devcluster.DefaultBucketURL, Endpoint: "http://" + listener.Addr().String(),
		AccessKeyID: "builder", SecretAccessKey: "builder",
	})
	stop()
	return errors.Join(<-serverErrs, err)
}

// UseDirectory gives use a client of the bucket in the directory of a stand-in that does not run.
func UseDirectory(ctx context.Context, directory string, use func(context.Context, bucket.Client) error) error {
	return serveDirectory(ctx, directory, func(ctx context.Context, config s3store.Config) error {
		store, err := s3store.Open(ctx, config)
		if err != nil {
			return err
		}
		defer store.Close()
		return use(ctx, NewBucketClient(store))
	})
}

func linkObjects(source, destination string) (sizeBytes int64, _ error) {
	entries, err := os.ReadDir(source)
	if err != nil {
		return 0, err
	}
	if err := os.MkdirAll(destination, 0o700); err != nil {
		return 0, err
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return 0, err
		}
		if err := os.Link(filepath.Join(source, entry.Name()), filepath.Join(destination, entry.Name())); err != nil {
			return 0, err
		}
		sizeBytes += info.Size()
	}
	return sizeBytes, nil
}
