package wire

import (
	"encoding/binary"

	"github.com/wuhollow/qshard/internal/format/record"
)

// The frames with which followers answer clients. See journal/fewer-hops.md.
const (
	// FrameNoticeTag carries the tag of the request IDs for which a client wants a FrameNotice.
	FrameNoticeTag FrameType = 24 + iota
	// FrameNotice carries the request ID and position of a write that a follower has accepted, and its slot.
	FrameNotice
	// FrameReportRequest carries the sequence number of the client's last call.
	FrameReportRequest
	// FrameVersionReport repeats that number, and carries the node's incarnation and map version.
	FrameVersionReport
	// FrameFollowers carries the owner's map version and both followers. It directly precedes a read's reply.
	FrameFollowers

	// FollowersCallFlag in a call ID asks for a FrameFollowers.
	FollowersCallFlag uint64 = 1 << 61
	// ParallelCallFlag says that the client confirms the read.
	ParallelCallFlag uint64 = 1 << 60
)

// GetNoticeTag returns the part of a request ID that names its client.
func GetNoticeTag(id record.RequestID) uint64 { return uint64(binary.LittleEndian.Uint32(id[12:])) }
