package sessions

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// setTimelines takes over the timelines of a new map. It must precede any reply with a position of that map's epochs.
func (t *Table) setTimelines(timelines record.Timelines) {
	if slices.Equal(t.timelines, timelines) {
		return
	}
	t.timelines = timelines
	for _, s := range t.sessions {
		s.maybeSendTimelines()
	}
}

// HasTimelines reports whether the client of sender reads timelines, which only its handshake can deny.
func (t *Table) HasTimelines(sender wire.Sender) bool {
	s := t.bySender[sender]
	return s == nil || s.hasTimelines
}

func (s *Session) maybeSendTimelines() {
	if s.hasTimelines {
		buffer := s.sender.Buffer()
		frame := record.AppendTimelines(wire.BeginFrame(buffer, wire.FrameTimelines), s.table.timelines)
		s.sender.Commit(wire.EndFrame(frame, len(buffer)))
	}
}
