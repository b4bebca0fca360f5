package cli

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/term"
)

const progressInterval = 200 * time.Millisecond

// progressLine is a line that is redrawn in place on a terminal, and is omitted from other output.
type progressLine struct {
	// mutex serializes writes to output.
	mutex  sync.Mutex
	output io.Writer
	// eraseSequence clears the current line. It is empty unless output is a terminal.
	eraseSequence string
}

func newProgressLine(output io.Writer) *progressLine {
	line := &progressLine{output: output}
	if isTerminal(output) {
		line.eraseSequence = "\r\x1b[K"
	}
	return line
}

func isTerminal(output io.Writer) bool {
	file, ok := output.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

func (p *progressLine) isVisible() bool { return p.eraseSequence != "" }

// start redraws the line with the result of format until stop, which erases it.
func (p *progressLine) start(format func() string) (stop func()) {
	if !p.isVisible() {
		return func() {}
	}
	stopped := make(chan struct{})
	var worker sync.WaitGroup
	worker.Go(func() {
		for {
			select {
			case <-time.After(progressInterval):
				p.replace(format())
			case <-stopped:
				p.replace("")
				return
			}
		}
	})
	return func() {
		close(stopped)
		worker.Wait()
	}
}

// printAbove prints a line that stays.
func (p *progressLine) printAbove(text string) { p.replace(text + "\n") }

func (p *progressLine) replace(text string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	fmt.Fprint(p.output, p.eraseSequence, text)
}
