package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
)

// maxAtomicWriteBytes is PIPE_BUF: a pipe takes all of such a write or none.
const maxAtomicWriteBytes = 4096

// changeWriter prints changes so that none is joined to a part of a line that a killed run has left.
type changeWriter struct {
	output io.Writer
	// lock, unless nil, is that of the cursor file. It has one byte during a write that a kill could cut short,
	// unless the output itself would show that.
	lock *os.File
}

// endPartialLine must precede writeChanges if the writer has a lock.
func (w *changeWriter) endPartialLine() error {
	info, err := w.lock.Stat()
	if err != nil {
		return err
	}
	isPartial := info.Size() > 0
	lastByte, isReadable := readLastByte(w.output)
	if isReadable {
		isPartial = lastByte != '\n'
	}
	if isPartial {
		if _, err := io.WriteString(w.output, "\n"); err != nil {
			return err
		}
	}
	err = w.lock.Truncate(0)
	if isReadable {
		w.lock = nil
	}
	return err
}

// readLastByte returns a newline for an empty file.
func readLastByte(output io.Writer) (_ byte, isReadable bool) {
	file, isFile := output.(*os.File)
	if !isFile {
		return 0, false
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return 0, false
	}
	// A shell opens the output only for writing.
	reopened, err := os.Open(fmt.Sprintf("/proc/self/fd/%d", file.Fd()))
	if err != nil {
		return 0, false
	}
	defer reopened.Close()
	last := []byte{'\n'}
	if info.Size() > 0 {
		_, err = reopened.ReadAt(last, info.Size()-1)
	}
	return last[0], err == nil
}

// writeChanges returns the number of changes that the output has certainly taken, even with an error.
func (w *changeWriter) writeChanges(changes []client.Change) (writtenCount int, _ error) {
	var lines []byte
	for index := range changes {
		previousBytes := len(lines)
		lines = append(jsonl.AppendChange(lines, &changes[index]), '\n')
		if len(lines) > maxAtomicWriteBytes {
			if err := w.writeLines(lines[:previousBytes]); err != nil {
				return writtenCount, err
			}
			lines, writtenCount = append(lines[:0], lines[previousBytes:]...), index
		}
	}
	if err := w.writeLines(lines); err != nil {
		return writtenCount, err
	}
	return len(changes), nil
}

func (w *changeWriter) writeLines(lines []byte) (err error) {
	isMarked := w.lock != nil && len(lines) > maxAtomicWriteBytes
	if isMarked {
		err = w.lock.Truncate(1)
	}
	if err == nil && len(lines) > 0 {
		_, err = w.output.Write(lines)
	}
	if err == nil && isMarked {
		err = w.lock.Truncate(0)
	}
	return err
}
