package record

import "github.com/wuhollow/qshard/internal/format/codec"

// Stop says that a cluster has stopped for good, so that its standby can become the primary. It names its own cluster
// too, because a restore copies logs into another one. See journal/decisions/switchover-and-promotion.md.
type Stop struct {
	ClusterID string `json:"cluster_id"`
	StandbyID string `json:"standby_cluster_id"`
}

// Encode returns the body of an EntryStop.
func (s Stop) Encode() []byte {
	return codec.AppendBytes(codec.AppendBytes(nil, s.ClusterID), s.StandbyID)
}

// GetRefusal returns the stopped cluster's reply to clients.
func (s Stop) GetRefusal() *Error {
	return NewRefusal(CodePermissionDenied, CauseNotPrimary, 0,
		"cluster "+s.ClusterID+" has stopped permanently for a switchover; use the endpoints of cluster "+s.StandbyID)
}

// Stop returns the body of an EntryStop.
func (e Entry) Stop() Stop {
	d := codec.NewDecoder(e.getBody())
	return Stop{ClusterID: d.ReadString(), StandbyID: d.ReadString()}
}

// Handover is what an operator has asked of a standby. It only rises.
type Handover uint8

const (
	// HandoverNone lets the standby follow.
	HandoverNone Handover = iota
	// HandoverSwitchover stops the source through its map, and waits for all of its writes.
	HandoverSwitchover
	// HandoverForced needs no update of the source's map, and so no bucket there. The operator states that no node
	// without the stop will resume the source.
	HandoverForced
	// HandoverPromotion also gives up on shards without progress. The operator states that the source has ended.
	HandoverPromotion
)
