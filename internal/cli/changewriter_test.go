package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/client"
)

// limitedPipe is a pipe whose writer is killed once it would block.
type limitedPipe struct {
	data      []byte
	freeBytes int
}

func (p *limitedPipe) Write(data []byte) (int, error) {
	writtenBytes := min(len(data), p.freeBytes)
	if writtenBytes < len(data) && len(data) <= maxAtomicWriteBytes {
		writtenBytes = 0
	}
	p.data, p.freeBytes = append(p.data, data[:writtenBytes]...), p.freeBytes-writtenBytes
	if writtenBytes < len(data) {
		return writtenBytes, io.ErrClosedPipe
	}
	return writtenBytes, nil
}

func TestPipeGetsWholeLinesAfterKilledRun(t *testing.T) {
	for nameBytes, expectedInvalidCount := range map[int]int{300: 0, 6000: 1} {
		pipe, path := new(limitedPipe), filepath.Join(t.TempDir(), "cursor")
		changes := slices.Repeat([]client.Change{
			{Kind: client.ChangeAccountDeleted, Account: strings.Repeat("a", nameBytes)},
		}, 100)
		for _, freeBytes := range []int{10_000, 1 << 30} {
			file, err := openCursorFile(path)
			if err != nil {
				t.Fatal(err)
			}
			pipe.freeBytes = freeBytes
			writer := changeWriter{output: pipe, lock: file.lock}
			if err := writer.endPartialLine(); err != nil {
				t.Fatal(err)
			}
			_, _ = writer.writeChanges(changes)
			file.close()
		}
		invalidCount := 0
		for line := range bytes.Lines(pipe.data) {
			if !json.Valid(line) {
				invalidCount += max(bytes.Count(line, []byte("{")), 1)
			}
		}
		if invalidCount != expectedInvalidCount {
			t.Errorf("with names of %d bytes, %d changes are on invalid lines, expected %d",
				nameBytes, invalidCount, expectedInvalidCount)
		}
	}
}
