package wiretest

import "github.com/wuhollow/qshard/internal/format/wire"

// Frame is a frame that a Recorder has received.
type Frame struct {
	Type    wire.FrameType
	Payload []byte
}

// Recorder is a wire.Sender whose frames count as backlog until the test takes them.
type Recorder struct{ buffer []byte }

// Buffer implements wire.Sender.
func (r *Recorder) Buffer() []byte { return r.buffer }

// Commit implements wire.Sender.
func (r *Recorder) Commit(buffer []byte) { r.buffer = buffer }

// Backlog implements wire.Sender.
func (r *Recorder) Backlog() int { return len(r.buffer) }

// TakeFrames returns the frames since the last call. It panics on one that a receiver would refuse.
func (r *Recorder) TakeFrames() (frames []Frame) {
	for len(r.buffer) > 0 {
		frameType, size, err := wire.ParseHeader(r.buffer, wire.MaxPayloadBytes)
		if err != nil {
			panic(err)
		}
		end := wire.HeaderBytes + size
		frames, r.buffer = append(frames, Frame{frameType, r.buffer[wire.HeaderBytes:end:end]}), r.buffer[end:]
	}
	return frames
}
