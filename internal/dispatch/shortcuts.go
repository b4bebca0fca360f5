package dispatch

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// reportTimeout is how long a result waits for reports before the owner is asked to confirm it.
const reportTimeout = 100 * time.Millisecond

// shortcuts is the state of relayed acknowledgements and parallel confirmation.
type shortcuts struct {
	noticeTag uint64
	writes    map[record.RequestID]*Call
	// followers are those that each shard's last reply named.
	followers map[record.ShardID][2]uint64
	reports   map[uint64]*report
	// unconfirmed reads have their result.
	unconfirmed []*Call
}

// report is the highest sequence and map version that one incarnation has reported.
type report struct {
	link                 *Link
	sequence, mapVersion uint64
}

type followers struct {
	mapVersion   uint64
	incarnations [2]uint64
}

type callShortcuts struct {
	// noticed is the position that each follower has reported.
	noticed                [2]record.Position
	followers              followers
	needsOwnerConfirmation bool
}

func (l *Link) beginShortcuts() {
	d := l.dispatcher
	if d.config.UsesNotices && !l.isLegacy {
		l.sendControlFrame(wire.FrameNoticeTag, d.noticeTag)
	}
	if d.config.ConfirmsReads && !l.isLegacy {
		l.requestReport()
	}
}

func (l *Link) requestReport() {
	if !l.isReportDue && l.phase == connected {
		l.isReportDue, l.reportOffset = true, len(l.output)+wire.HeaderBytes
		l.sendControlFrame(wire.FrameReportRequest, 0)
	}
	if l.isReportDue {
		binary.LittleEndian.PutUint64(l.output[l.reportOffset:], l.dispatcher.lastSequence)
	}
}

// prepareShortcuts returns the flags for the ID of the next attempt of call.
func (d *Dispatcher) prepareShortcuts(call *Call) uint64 {
	if d.config.UsesNotices && call.HasGeneratedID && !call.isAmbiguous {
		id := (*record.RequestID)(call.Frame[RequestHeaderBytes:])
		binary.LittleEndian.PutUint32(id[12:], uint32(d.noticeTag))
		d.writes[*id] = call
	}
	isQuery := call.isRouted() && wire.FrameType(call.Frame[wire.HeaderBytes-1]) == wire.FrameQuery
	if !d.config.ConfirmsReads || !isQuery || call.needsOwnerConfirmation {
		return 0
	}
	known := d.followers[d.selectShard(call)]
	first, second := d.reports[known[0]], d.reports[known[1]]
	if first == nil || second == nil {
		return wire.FollowersCallFlag
	}
	first.link.requestReport()
	second.link.requestReport()
	return wire.FollowersCallFlag | wire.ParallelCallFlag
}

func (l *Link) handleShortcutFrame(frameType wire.FrameType, payload []byte) error {
	d, decoder := l.dispatcher, codec.NewDecoder(payload)
	switch frameType {
	case wire.FrameFollowers:
		l.followers = followers{decoder.ReadUint64(), [2]uint64{decoder.ReadUint64(), decoder.ReadUint64()}}
	case wire.FrameVersionReport:
		sequence, incarnation, mapVersion := decoder.ReadUint64(), decoder.ReadUint64(), decoder.ReadUint64()
		if d.reports[incarnation] == nil {
			d.reports[incarnation] = &report{}
		}
		r := d.reports[incarnation]
		*r = report{l, max(r.sequence, sequence), max(r.mapVersion, mapVersion)}
		d.unconfirmed = slices.DeleteFunc(d.unconfirmed, d.maybeFinishRead)
	default:
		return d.handleNotice(payload)
	}
	return decoder.Finish()
}

func (d *Dispatcher) handleNotice(payload []byte) error {
	const idBytes = len(record.RequestID{})
	if len(payload) != idBytes+record.PositionBytes+1 {
		return codec.ErrMalformed
	}
	call, decoder := d.writes[record.RequestID(payload)], codec.NewDecoder(payload[idBytes:])
	position, slot := record.ReadPosition(&decoder), decoder.ReadUint8()
	if call == nil || call.state != sent || slot > 1 {
		return nil
	}
	call.noticed[slot] = position
	if call.noticed[1-slot] == position {
		call.link.recordAnswer(call.attempt)
		call.Body = payload[idBytes:][:record.PositionBytes]
		d.finish(call)
	}
	return nil
}

// holdForReports reports whether reply is the result of a read that the client must confirm.
func (l *Link) holdForReports(call *Call, reply wire.Reply, named followers) bool {
	d := l.dispatcher
	if named.mapVersion == 0 {
		return false
	}
	d.followers[d.selectShard(call)] = named.incarnations
	if reply.CallID&wire.ParallelCallFlag == 0 {
		return false
	}
	call.followers, call.Body, call.Failure = named, bytes.Clone(reply.Body), reply.Failure
	call.needsOwnerConfirmation, call.refusedSince = true, d.now
	if !d.maybeFinishRead(call) {
		d.unconfirmed = append(d.unconfirmed, call)
	}
	return true
}

// maybeFinishRead reports whether call no longer waits for reports.
func (d *Dispatcher) maybeFinishRead(call *Call) bool {
	isUnconfirmed := slices.ContainsFunc(call.followers.incarnations[:], func(incarnation uint64) bool {
		r := d.reports[incarnation]
		return r == nil || r.sequence < call.sequence || r.mapVersion > call.followers.mapVersion
	})
	switch {
	case call.state != detached:
	case !isUnconfirmed:
		d.finish(call)
	case d.isDue(call.refusedSince + reportTimeout):
		call.link.enqueue(call)
	default:
		return false
	}
	return true
}
