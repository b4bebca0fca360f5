package importer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/wuhollow/qshard/internal/format/jsonl"
)

const (
	maxLineBytes   = jsonl.MaxLineBytes
	maxBufferBytes = maxLineBytes + len("\r\n")
	// A block has at most blockBytes, or is one line. maxBlockLineCount bounds its parsed form.
	blockBytes        = 128 << 10
	maxBlockLineCount = 1024
	// readAheadBlockCount bounds the blocks that wait to be queued, and so the cores that parse.
	readAheadBlockCount = 4
)

var (
	errBlankLine = errors.New("the line is blank")
	errLongLine  = fmt.Errorf("the line is longer than the limit of %d bytes", maxLineBytes)
)

// block is consecutive lines, which one goroutine parses.
type block struct {
	// lines is valid once isParsed is closed.
	lines    []parsedLine
	isParsed chan struct{}
	// readErr ends the input after these lines.
	readErr error
}

type parsedLine struct {
	change change
	err    error
}

// readBlocks sends the blocks of input in order, and closes blocks when input or ctx ends.
func readBlocks(ctx context.Context, input io.Reader, blocks chan<- *block, parsers *sync.WaitGroup) {
	defer close(blocks)
	scanner := bufio.NewScanner(DecodeText(input))
	scanner.Buffer(make([]byte, blockBytes), maxBufferBytes)
	var splitter blockSplitter
	scanner.Split(func(data []byte, isAtEnd bool) (int, []byte, error) {
		// After a read error, the partial last line must not be taken for a bad one.
		return splitter.splitInput(data, isAtEnd && scanner.Err() == nil)
	})
	for hasMore := true; hasMore; {
		b := &block{isParsed: make(chan struct{})}
		var text []byte
		hasMore = scanner.Scan()
		if hasMore {
			text = bytes.Clone(scanner.Bytes())
		} else {
			b.readErr = scanner.Err()
		}
		parsers.Go(func() { b.parse(text) })
		select {
		case blocks <- b:
		case <-ctx.Done():
			return
		}
	}
}

// DecodeText applies a byte order mark. Text that cannot have one skips the decoder, which reads only
// 4 KiB at a time.
func DecodeText(input io.Reader) io.Reader {
	buffered := bufio.NewReader(input)
	if first, err := buffered.Peek(1); err == nil && first[0] < utf8.RuneSelf {
		return buffered
	}
	return transform.NewReader(buffered, unicode.BOMOverride(transform.Nop))
}

// blockSplitter truncates a line that fills the buffer, so that the lines after it can still be read.
type blockSplitter struct {
	// isSkipping is set from a truncation until the end of that line.
	isSkipping bool
}

// splitInput is a bufio.SplitFunc.
func (s *blockSplitter) splitInput(data []byte, isAtEnd bool) (consumedBytes int, text []byte, _ error) {
	rest := data
	if s.isSkipping {
		var hasLineEnd bool
		_, rest, hasLineEnd = bytes.Cut(data, []byte("\n"))
		s.isSkipping = !hasLineEnd
	}
	text = findBlock(rest, isAtEnd)
	if text == nil && len(rest) >= maxBufferBytes {
		text, s.isSkipping = rest, true
	}
	return len(data) - len(rest) + len(text), text, nil
}

// findBlock returns the first lines that have arrived, or nil. It never waits for more.
func findBlock(data []byte, isAtEnd bool) []byte {
	sizeBytes := 0
	for range maxBlockLineCount {
		lineBytes := bytes.IndexByte(data[sizeBytes:], '\n') + 1
		if lineBytes == 0 && isAtEnd {
			lineBytes = len(data) - sizeBytes
		}
		if lineBytes == 0 || sizeBytes > 0 && sizeBytes+lineBytes > blockBytes {
			break
		}
		sizeBytes += lineBytes
	}
	if sizeBytes == 0 {
		return nil
	}
	return data[:sizeBytes]
}

func (b *block) parse(text []byte) {
	defer close(b.isParsed)
	b.lines = make([]parsedLine, 0, bytes.Count(text, []byte("\n"))+1)
	for line := range bytes.Lines(text) {
		parsed := parsedLine{err: errBlankLine}
		if len(bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))) > maxLineBytes {
			parsed.err = errLongLine
		} else if len(bytes.TrimSpace(line)) > 0 {
			parsed.change, parsed.err = parseLine(bytes.TrimRight(line, "\r\n"))
		}
		b.lines = append(b.lines, parsed)
	}
}
