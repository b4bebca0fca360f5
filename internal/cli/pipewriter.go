package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"
)

// defaultStallTimeout is how long an interrupted command waits for a pipe that makes no progress.
const defaultStallTimeout = time.Second

var errStalled = errors.New("interrupted, and a pipe has stalled")

// pipeWriter is a pipe or socket whose Write fails if it stalls after the command was interrupted. Output that its
// reader still takes, such as the line from which to resume, is written as usual.
type pipeWriter struct {
	*os.File
	interrupted  <-chan struct{}
	stallTimeout time.Duration

	// mutex serializes writes. stallErr fails all later ones, since the stalled one may still complete.
	mutex    sync.Mutex
	stallErr error
}

// limitOutputStalls returns streams whose outputs cannot keep command from ending after ctx.
func limitOutputStalls(ctx context.Context, streams *Streams, command any) *Streams {
	stallTimeout := defaultStallTimeout
	switch command := command.(type) {
	case *NodeCommand:
		// It runs for long after a signal, and a slow collector must not cost it those logs.
		return streams
	case *ChangesCommand:
		if command.CursorFile.path != "" {
			// To give up can leave a part of a line, and the consumer may only be slow.
			stallTimeout = command.Timeout
		}
	}
	wrapOutput := func(output io.Writer) io.Writer {
		if file, ok := output.(*os.File); ok {
			if info, err := file.Stat(); err == nil && info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0 {
				return &pipeWriter{File: file, interrupted: ctx.Done(), stallTimeout: stallTimeout}
			}
		}
		return output
	}
	return &Streams{Input: streams.Input, Output: wrapOutput(streams.Output), Error: wrapOutput(streams.Error)}
}

// Write implements io.Writer.
func (w *pipeWriter) Write(data []byte) (writtenBytes int, _ error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for part := range slices.Chunk(data, outputBufferBytes) {
		if err := w.writePart(part); err != nil {
			return writtenBytes, err
		}
		writtenBytes += len(part)
	}
	return writtenBytes, nil
}

// WriteString hides that of the file, which io.WriteString would use.
func (w *pipeWriter) WriteString(text string) (int, error) { return w.Write([]byte(text)) }

func (w *pipeWriter) writePart(part []byte) error {
	if w.stallErr != nil {
		return w.stallErr
	}
	err := runUnlessStalled(w.interrupted, w.stallTimeout, func() error {
		_, err := w.File.Write(part)
		return err
	})
	if errors.Is(err, errStalled) {
		w.stallErr = err
	}
	return err
}

// runUnlessStalled leaves transfer running, and returns errStalled, if it lasts stallTimeout after an interruption.
func runUnlessStalled(interrupted <-chan struct{}, stallTimeout time.Duration, transfer func() error) error {
	result := make(chan error, 1)
	go func() { result <- transfer() }()
	select {
	case err := <-result:
		return err
	case <-interrupted:
	}
	select {
	case err := <-result:
		return err
	case <-time.After(stallTimeout):
		return fmt.Errorf("%w for %v", errStalled, stallTimeout)
	}
}
