package checker

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/sequential"
	"github.com/wuhollow/qshard/internal/testing/dataset"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// SegmentRecorder runs beside a stand-in, from before the nodes start. An audit needs the files of all upstreams.
type SegmentRecorder struct {
	Dir      string `required:"" help:"The stand-in's --dir."`
	TrashDir string `required:"" help:"The stand-in's --trash-dir, which this command keeps empty."`
	File     string `arg:"" help:"The file to write, until SIGINT or SIGTERM."`
}

// Run implements the command.
func (c *SegmentRecorder) Run(ctx context.Context) error {
	file, err := os.Create(c.File)
	if err != nil {
		return err
	}
	encoder := gob.NewEncoder(file)
	var encodeErr error
	scanner := segmentScanner{directory: c.Dir, trashDirectory: c.TrashDir, onSegment: func(segment storedSegment) {
		encodeErr = errors.Join(encodeErr, encoder.Encode(segment))
	}}
	for isRunning := true; isRunning && err == nil; {
		isRunning = testcluster.SleepFor(ctx, time.Second)
		err = scanner.scanSegments()
	}
	return errors.Join(err, encodeErr, file.Close())
}

// loadSegments reads the files of SegmentRecorder, and keeps the entries of part.
func loadSegments(paths []string, part dataset.Part) (*flushMonitor, error) {
	monitor := newFlushMonitor("", "")
	for _, path := range paths {
		if err := monitor.addSegmentFile(path, part); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
	}
	return monitor, nil
}

func (m *flushMonitor) addSegmentFile(path string, part dataset.Part) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := gob.NewDecoder(bufio.NewReader(file))
	for {
		var segment storedSegment
		err := decoder.Decode(&segment)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		var kept []entryRange
		for _, r := range segment.Ranges {
			if part.Contains(r.Shard) {
				kept = append(kept, r)
			}
		}
		segment.Ranges = kept
		m.addSegment(segment)
	}
}

// checkFlushes bounds the flush age of the audited sequential clients' writes. It also requires each flushed one to
// be stored, whatever the faults permit.
func (a *auditor) checkFlushes(recording *sequential.Recording) {
	for _, account := range recording.Accounts {
		missing := map[record.Position]bool{}
		for _, step := range account.Steps {
			for _, attempt := range step.Attempts {
				if attempt.Code == record.CodeOK && !missing[attempt.Revision] {
					missing[attempt.Revision] = true
					a.storedLog.recordAcknowledgement(account.Shard, attempt.Revision, attempt.Return)
				}
			}
		}
		a.storedLog.settleShard(account.Shard, recording.End.Add(testcluster.RecoveryTimeout))
		for _, unflushed := range a.storedLog.pending[account.Shard] {
			delete(missing, unflushed.position)
		}
		for _, stored := range account.Stored {
			delete(missing, stored.Revision)
		}
		for position := range missing {
			a.AddViolation(verdict.Safety, "durability: shard %d lost the acknowledged revision %v after its flush",
				account.Shard, position)
		}
	}
	a.storedLog.checkAges(a.Reporter, &a.flushExempt, &a.losses)
}
