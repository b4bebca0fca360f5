package wire

// Sender is the outgoing half of a connection, as code on a node's event loop sees it. Frames are
// encoded straight into its buffer, which is written once at the end of the loop iteration. A
// closed Sender discards frames.
type Sender interface {
	// Buffer returns the send buffer. The caller appends whole frames and passes the result to
	// Commit before any other call.
	Buffer() []byte
	Commit(buffer []byte)
	// Backlog returns the number of committed bytes that are not yet written.
	Backlog() int
}

// The frames between peers. Packages peer, controller and protocol define their payloads.
const (
	FrameHeartbeat FrameType = FramePeerBase + iota
	FrameMap
	FrameReport
	FrameAppend
	FrameAppendReply
	FrameLogQuery
	FrameLogAnswer
	FrameFetch
	FrameFetchReply
	FrameHedge
	FrameHedgeReply
	FrameGapFill
	FrameGapFillReply
	FrameConfirm
	FrameConfirmReply
	// FrameCacheHint is a storage.CacheHint. It needs cluster version 3.
	FrameCacheHint
	// FrameDurablePoints is a sequence of protocol.DurablePoint. It needs cluster version 4.
	FrameDurablePoints
	// FramePermit, FrameWatermarkQuery and FrameWatermarkReply belong to package erasure. They need cluster version 5.
	FramePermit
	FrameWatermarkQuery
	FrameWatermarkReply
	// FrameDelivery lets a follower postpone its flush. Only the release of cluster version 5 sends or heeds it.
	FrameDelivery
	// FrameBrownout is empty, and tells a possible owner that the sender's PUTs are slow.
	// Its receiver must support cluster version 6.
	FrameBrownout
)
