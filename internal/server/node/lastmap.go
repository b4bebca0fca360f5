package node

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// lastMapFile checks a start against the previous process's map, and records this one's. A disk that is absent, empty,
// damaged or hung is no evidence.
type lastMapFile struct {
	config   *Config
	previous clustermap.LastMap
	// seenVersion and queue belong to the event loop. queue holds at most the newest map that is not written yet.
	seenVersion uint64
	queue       chan *clustermap.Map
	writerDone  chan struct{}
}

func (f *lastMapFile) getPath() string {
	return filepath.Join(f.config.CacheDirectory, clustermap.LastMapFileName)
}

func openLastMapFile(config *Config) *lastMapFile {
	f := &lastMapFile{config: config, queue: make(chan *clustermap.Map, 1), writerDone: make(chan struct{})}
	results := make(chan clustermap.LastMap, 1)
	go func() {
		defer close(f.writerDone)
		previous := f.read()
		results <- previous
		f.writeQueued(previous)
	}()
	select {
	case f.previous = <-results:
	case <-time.After(diskTimeout):
		config.Logger.Warn("reading the record of the last map failed", "error", context.DeadlineExceeded)
	}
	return f
}

func (f *lastMapFile) read() (last clustermap.LastMap) {
	if err := readRecordFile(f.config.CacheDirectory, clustermap.LastMapFileName, &last); err != nil {
		f.config.Logger.Warn("reading the record of the last map failed", "error", err)
		return clustermap.LastMap{}
	}
	return last
}

// check takes nil if the bucket has no map.
func (f *lastMapFile) check(ctx context.Context, client bucket.Client, found *clustermap.Map) error {
	err := f.previous.CheckHistory(ctx, client.WithMaxAttempts(startAttemptCount), found)
	if err == nil {
		return nil
	} else if f.config.IgnoresLastMap {
		f.config.Logger.Warn("starting despite the record of the last map", "error", err)
		return nil
	}
	err = fmt.Errorf("%w; check --bucket (%s) and --bucket-endpoint, or, to accept the loss of all later writes, "+
		"start once with --ignore-last-map or delete %s", err, f.config.BucketURL, f.getPath())
	if found == nil {
		// If only the root is missing, the prefix is right, and the repair loses nothing.
		return cmp.Or(clustermap.CheckNoRemains(ctx, client), err)
	}
	return err
}

// record runs on the event loop, and never blocks. A process that has not joined keeps its predecessor's record, so a
// start that a wrong cluster rejects does not bar the node from its own.
func (f *lastMapFile) record(current *clustermap.Map, self clustermap.Incarnation) {
	if current.Version == f.seenVersion || f.config.CacheDirectory == "" {
		return
	}
	f.seenVersion = current.Version
	if current.FindMember(self) == nil {
		return
	}
	select {
	case <-f.queue:
	default:
	}
	f.queue <- current
}

// close waits for the last write.
func (f *lastMapFile) close() {
	close(f.queue)
	select {
	case <-f.writerDone:
	case <-time.After(diskTimeout):
	}
}

func (f *lastMapFile) writeQueued(previous clustermap.LastMap) {
	var previousErr error
	for current := range f.queue {
		last := previous.BuildNext(f.config.BucketURL, current)
		err := writeRecordFile(f.config.CacheDirectory, clustermap.LastMapFileName, last)
		if err != nil && previousErr == nil {
			f.config.Logger.Warn("recording the last map failed", "error", err)
		}
		previousErr = err
	}
}
