package devcluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// DescriptionFile is the name, in the cluster's directory, of the file that holds the Description.
const DescriptionFile = "cluster.json"

// lockDirectory creates directory and excludes other clusters from it until unlock or process exit.
func lockDirectory(directory string) (unlock func(), err error) {
	if err := os.MkdirAll(filepath.Join(directory, "logs"), 0o755); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("directory %s is in use by a running cluster; stop it or choose another directory",
				directory)
		}
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	return func() {
		// Close alone would leave the lock with a child that is between fork and exec.
		_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN)
		file.Close()
	}, nil
}

func (c *Config) getShardCountPath() string { return filepath.Join(c.Directory, "shard-count") }

// holdsBucket reports whether the directory holds the cluster's data.
func (c *Config) holdsBucket() bool { return c.hasStandIn() && !c.BucketInMemory }

// checkShardCount gives one clear error where every node would otherwise refuse to start.
func (c *Config) checkShardCount() error {
	content, err := os.ReadFile(c.getShardCountPath())
	if errors.Is(err, fs.ErrNotExist) || !c.holdsBucket() {
		return nil
	}
	if err != nil {
		return err
	}
	if recorded := strings.TrimSpace(string(content)); recorded != strconv.Itoa(c.ShardCount) {
		return fmt.Errorf(
			"directory %s holds a cluster of %s shards, not %d; pass --shards %[2]s or choose another directory",
			c.Directory, recorded, c.ShardCount)
	}
	return nil
}

func (c *Config) recordShardCount() error {
	if !c.holdsBucket() {
		return nil
	}
	return replaceFile(c.getShardCountPath(), strings.NewReader(strconv.Itoa(c.ShardCount)+"\n"), 0o644)
}

// copyBinary points Binary at a copy in the directory.
func (c *Config) copyBinary() error {
	source, err := os.Open(c.Binary)
	if err != nil {
		return err
	}
	defer source.Close()
	c.Binary = filepath.Join(c.Directory, "bin", "qshard")
	if err := os.MkdirAll(filepath.Dir(c.Binary), 0o755); err != nil {
		return err
	}
	// A child that is forked meanwhile would hold the copy open for writing, and its exec would fail with ETXTBSY.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	return replaceFile(c.Binary, source, 0o755)
}

// replaceFile renames a complete file to path, so readers never see a part of it and processes
// that run the previous file are unaffected.
func replaceFile(path string, content io.Reader, mode fs.FileMode) error {
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
