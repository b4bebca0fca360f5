package cli

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/wuhollow/qshard/internal/cli/backup"
	"github.com/wuhollow/qshard/internal/server/sysinfo"
)

// bufferBytesPerProcessor keeps a processor busy. It verifies 100 MB/s, and a table of 64 MiB stays in memory for
// 2.5 s if each of its requests takes 0.3 s and carries 90 MB/s.
const bufferBytesPerProcessor = 256 << 20

// WorkerFlags are common to backup, verify and restore.
type WorkerFlags struct {
	Part      *int     `placeholder:"I" help:"Take only this one, from 0, of --part-count ranges of shards. Other workers take the others."`
	PartCount int      `placeholder:"N" help:"Number of parts, the same for all workers."`
	Buffer    ByteSize `placeholder:"SIZE" help:"Tables in memory at once (default: 256MiB for each processor, at least 512MiB, at most 1/4 of the memory)."`
}

func (f *WorkerFlags) validate() error {
	switch {
	case (f.Part == nil) != (f.PartCount == 0):
		return errors.New("--part and a positive --part-count need each other")
	case f.PartCount < 0:
		return fmt.Errorf("--part-count is %d, expected 1 or more", f.PartCount)
	case f.Part != nil && (*f.Part < 0 || *f.Part >= f.PartCount):
		return fmt.Errorf("--part is %d, expected 0 to %d", *f.Part, f.PartCount-1)
	}
	return nil
}

func (f *WorkerFlags) getBufferBytes() int64 {
	if f.Buffer > 0 {
		return int64(f.Buffer)
	}
	neededBytes := max(int64(runtime.GOMAXPROCS(0))*bufferBytesPerProcessor, backup.DefaultBufferBytes)
	return min(neededBytes, sysinfo.GetMemoryBytes()/4)
}

func (f *WorkerFlags) configure(t *backup.Transfer, runID string) {
	t.SetBufferBytes(f.getBufferBytes())
	if f.Part != nil {
		t.Part = backup.Part{Index: *f.Part, Count: f.PartCount, RunID: runID}
	}
}
