package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// lastMapTimeout keeps a hung disk from blocking a start or an exit.
const lastMapTimeout = 2 * time.Second

// lastMapFile checks a start against the previous process's map, and records this one's. A disk that is absent, empty,
// damaged or hung is no evidence.
type lastMapFile struct {
	config   *Config
	previous clustermap.LastMap
	// queuedVersion and queue belong to the event loop. queue holds at most the newest map that is not written yet.
	queuedVersion uint64
	queue         chan clustermap.LastMap
	writerDone    chan struct{}
}

func (f *lastMapFile) getPath() string {
	return filepath.Join(f.config.CacheDirectory, clustermap.LastMapFileName)
}

func openLastMapFile(config *Config) *lastMapFile {
	f := &lastMapFile{config: config, queue: make(chan clustermap.LastMap, 1), writerDone: make(chan struct{})}
	results := make(chan clustermap.LastMap, 1)
	go func() {
		defer close(f.writerDone)
		results <- f.read()
		f.writeQueued()
	}()
	select {
	case f.previous = <-results:
	case <-time.After(lastMapTimeout):
		config.Logger.Warn("reading the record of the last map failed", "error", context.DeadlineExceeded)
	}
	return f
}

func (f *lastMapFile) read() (last clustermap.LastMap) {
	if f.config.CacheDirectory == "" {
		return last
	}
	data, err := os.ReadFile(f.getPath())
	if err == nil {
		err = json.Unmarshal(data, &last)
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			f.config.Logger.Warn("reading the record of the last map failed", "error", err)
		}
		return clustermap.LastMap{}
	}
	return last
}

// check takes nil if the bucket has no map.
func (f *lastMapFile) check(found *clustermap.Map) error {
	err := f.previous.Check(found)
	if err != nil && f.config.IgnoresLastMap {
		f.config.Logger.Warn("starting despite the record of the last map", "error", err)
		f.previous = clustermap.LastMap{}
	} else if err != nil {
		return fmt.Errorf("%w; check --bucket (%s) and --bucket-endpoint, or, to accept the loss of all later writes, "+
			"start once with --ignore-last-map or delete %s", err, f.config.BucketURL, f.getPath())
	}
	return nil
}

// record runs on the event loop, and never blocks.
func (f *lastMapFile) record(current *clustermap.Map) {
	if current.Version == f.queuedVersion || f.config.CacheDirectory == "" {
		return
	}
	select {
	case <-f.queue:
	default:
	}
	f.queuedVersion = current.Version
	f.queue <- clustermap.NewLastMap(f.config.BucketURL, current)
}

// close waits for the last write.
func (f *lastMapFile) close() {
	close(f.queue)
	select {
	case <-f.writerDone:
	case <-time.After(lastMapTimeout):
	}
}

func (f *lastMapFile) writeQueued() {
	var previousErr error
	for last := range f.queue {
		err := f.write(last)
		if err != nil && previousErr == nil {
			f.config.Logger.Warn("recording the last map failed", "error", err)
		}
		previousErr = err
	}
}

// write replaces the file atomically. A power cut leaves the earlier record or this one.
func (f *lastMapFile) write(last clustermap.LastMap) error {
	if err := os.MkdirAll(f.config.CacheDirectory, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(f.getPath()+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(last), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), f.getPath())
}
