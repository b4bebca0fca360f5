package replica

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// sendNotices tells clients of the writes of the current epoch that a follower has accepted.
func (h *Host) sendNotices(s *shard, run record.Run) {
	slot := slices.Index(s.config.Replicas[1:], h.Self)
	if slot < 0 || len(h.NoticeClients) == 0 {
		return
	}
	for _, entry := range run.Entries {
		if entry.Kind() != record.EntryWrite || entry.Position().Epoch != s.config.Epoch {
			continue
		}
		id := entry.Write().ID
		if client := h.NoticeClients[wire.GetNoticeTag(id)]; client != nil {
			buffer := client.Buffer()
			frame := append(wire.BeginFrame(buffer, wire.FrameNotice), id[:]...)
			client.Commit(wire.EndFrame(append(record.AppendPosition(frame, entry.Position()), byte(slot)), len(buffer)))
		}
	}
}

// sendFollowers names the processes whose reports confirm the read of w.
func (o *owner) sendFollowers(w *waiter) {
	buffer := w.Client.Buffer()
	frame := wire.BeginRequest(buffer, wire.FrameFollowers, o.host.current.Version)
	for _, follower := range o.config.Replicas[1:] {
		frame = codec.AppendUint64(frame, uint64(follower))
	}
	w.Client.Commit(wire.EndFrame(frame, len(buffer)))
}
