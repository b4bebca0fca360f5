package sim

import (
	"time"

	"github.com/wuhollow/qshard/internal/wire"
)

// usage is what a process has spent. Frames count at both their ends.
type usage struct {
	controlFrameCount, controlBytes int64
	// cpuTime is real time, and is measured only with Settings.measuresCPU.
	cpuTime time.Duration
}

func (u *usage) addFrame(frame *Frame) {
	if frame.Type < wire.FrameAppend {
		u.controlFrameCount++
		u.controlBytes += int64(wire.HeaderBytes + len(frame.Payload))
	}
}

func (u *usage) addTimeSince(start time.Time) { u.cpuTime += time.Since(start) }
