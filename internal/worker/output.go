package worker

import (
	"iter"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// Output carries frames for several senders from one thread to another. It implements Senders, and the zero value
// is empty.
type Output struct {
	data  []byte
	parts []outputPart
	// client is the argument of the last GetSender.
	client wire.Sender
}

// outputPart is one Commit. Each stays apart, because a connection lets small ones pass large ones.
type outputPart struct {
	client wire.Sender
	end    int
}

// GetSender implements Senders.
func (o *Output) GetSender(client wire.Sender) wire.Sender {
	o.client = client
	return o
}

// Buffer implements wire.Sender.
func (o *Output) Buffer() []byte { return o.data }

// Commit implements wire.Sender.
func (o *Output) Commit(buffer []byte) {
	o.data, o.parts = buffer, append(o.parts, outputPart{o.client, len(buffer)})
}

// Backlog implements wire.Sender. It counts the frames of all senders.
func (o *Output) Backlog() int { return len(o.data) }

// Flush commits the frames in their order, through senders unless that is nil, and leaves o empty.
func (o *Output) Flush(senders Senders) {
	start := 0
	for _, part := range o.parts {
		sender := part.client
		if senders != nil {
			sender = senders.GetSender(sender)
		}
		sender.Commit(append(sender.Buffer(), o.data[start:part.end]...))
		start = part.end
	}
	o.Reset()
}

// Sizes yields the sender and the size of each Commit.
func (o *Output) Sizes() iter.Seq2[wire.Sender, int] {
	return func(yield func(wire.Sender, int) bool) {
		start := 0
		for _, part := range o.parts {
			if !yield(part.client, part.end-start) {
				return
			}
			start = part.end
		}
	}
}

// Reset discards the frames.
func (o *Output) Reset() {
	clear(o.parts)
	o.data, o.parts, o.client = o.data[:0], o.parts[:0], nil
}
