package partition

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// maxCopyCount bounds the frames that are kept for a replay. Later frames are only forwarded.
const maxCopyCount = 4096

// FrameAction is what a proxy does with a frame. Across reconnections, peers' frames can be lost,
// repeated and reordered, so nodes must tolerate each action.
type FrameAction int

const (
	// Forward delivers the frame.
	Forward FrameAction = iota
	// Drop discards the frame.
	Drop
	// Copy delivers the frame, and keeps it for FrameFilter.Replay.
	Copy
)

// FrameRule selects the action for a frame from one party to another, when its link delivers it.
type FrameRule func(from, to int, frameType wire.FrameType) FrameAction

// FrameFilter applies a FrameRule to the frames between nodes. It is safe for concurrent use.
type FrameFilter struct {
	rule   atomic.Pointer[FrameRule]
	mutex  sync.Mutex
	copies []frameCopy
}

type frameCopy struct {
	destination io.Writer
	frame       []byte
}

// FilterFrames returns the filter of all later connections between nodes. Those deliver only whole
// frames, so a cut no longer splits one.
func (n *Network) FilterFrames() *FrameFilter {
	filter := new(FrameFilter)
	filter.SetRule(nil)
	n.filter.Store(filter)
	return filter
}

// SetRule replaces the rule in force. Nil forwards every frame.
func (f *FrameFilter) SetRule(rule FrameRule) { f.rule.Store(&rule) }

// Replay delivers each copy once more, in order and even on a cut link. It returns the number of
// frames written, which excludes those whose connection has closed.
func (f *FrameFilter) Replay() (frameCount int) {
	f.mutex.Lock()
	copies := f.copies
	f.copies = nil
	f.mutex.Unlock()
	for _, kept := range copies {
		if _, err := kept.destination.Write(kept.frame); err == nil {
			frameCount++
		}
	}
	return frameCount
}

func (f *FrameFilter) keepCopy(destination io.Writer, frame []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.copies) < maxCopyCount {
		f.copies = append(f.copies, frameCopy{destination, slices.Clone(frame)})
	}
}

// frameWriter filters one direction of a connection. Each write to destination holds whole frames,
// and a TCP connection serializes writes, so a replay never lands inside a frame.
type frameWriter struct {
	link        link
	filter      *FrameFilter
	destination io.Writer
	// pending is the start of an incomplete frame.
	pending []byte
}

// Write implements io.Writer.
func (w *frameWriter) Write(data []byte) (int, error) {
	w.pending = append(w.pending, data...)
	rule := *w.filter.rule.Load()
	from, to := w.link.getParties()
	output, rest := w.pending[:0], w.pending
	for len(rest) >= wire.HeaderBytes {
		frameType, payloadBytes, err := wire.ParseHeader(rest, wire.MaxPayloadBytes)
		if err != nil {
			return 0, err
		}
		frameBytes := wire.HeaderBytes + payloadBytes
		if len(rest) < frameBytes {
			break
		}
		action := Forward
		if rule != nil {
			action = rule(from, to, frameType)
		}
		if action == Copy {
			w.filter.keepCopy(w.destination, rest[:frameBytes])
		}
		if action != Drop {
			output = append(output, rest[:frameBytes]...)
		}
		rest = rest[frameBytes:]
	}
	_, err := w.destination.Write(output)
	w.pending = append(w.pending[:0], rest...)
	return len(data), err
}
