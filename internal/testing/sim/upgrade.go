package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// These restate what a node of cluster version 2 accepts, so that a change to an encoder cannot hide itself.
const (
	lastVersion2Frame wire.FrameType   = 46
	lastVersion2Kind  record.EntryKind = 2

	version2WriteFlags = 0b11
	version2TableRoot  = "QTBL\x02"
)

var version2Envelopes = []string{
	"QMAP\x02", "QREG\x01", "QMAN\x02", "QSEL\x02", "QSEG\x02", "QBND\x02", "QRMN\x02", "QANS\x01",
}

// scheduleFinalization lets an operator finalize a cluster of version 2, mostly during the faults.
func (r *run) scheduleFinalization() {
	if r.Settings.ClusterVersion < clusterversion.Newest {
		r.After(r.drawDuration(0, drawOne(r.random, 15*time.Second, 30*time.Second, 2*time.Minute)), r.FinalizeUpgrade)
	}
}

// FinalizeUpgrade asks random nodes to finalize, until the map shows it. It does not advance time.
func (c *Cluster) FinalizeUpgrade() {
	if c.GetMap().ClusterVersion == clusterversion.Newest {
		c.Coverage[PathFinalization]++
		return
	}
	c.sendOperatorRequest(status.Request{Action: status.ActionFinalizeUpgrade})
	c.After(2*pollInterval, c.FinalizeUpgrade)
}

func (k *checker) checkFrameVersion(frame *Frame) {
	if k.current.ClusterVersion == clusterversion.V2 && !frame.From.usesCopiedBucket() && !isVersion2Frame(frame) {
		k.failf("upgrade", "%v sent a frame of type %d that cluster version 2 does not allow", frame.From, frame.Type)
	}
}

func isVersion2Frame(frame *Frame) bool {
	if frame.Type == wire.FrameReport {
		report, decodeErr := nodereport.Decode(frame.Payload)
		restricted, encodeErr := nodereport.Encode(report, clusterversion.V2)
		return decodeErr == nil && encodeErr == nil && bytes.Equal(restricted, frame.Payload)
	}
	return frame.Type <= lastVersion2Frame && !slices.ContainsFunc(frame.Fragment.Entries, isNewerEntry)
}

func isNewerEntry(entry record.Entry) bool {
	if entry.Kind() != record.EntryWrite {
		return entry.Kind() > lastVersion2Kind
	}
	return entry.Write().Encoded[len(record.RequestID{})]&^version2WriteFlags != 0
}

func (k *checker) checkObjectVersion(request *BucketRequest) {
	if k.current.ClusterVersion == clusterversion.V2 && !isVersion2Object(request.Key, request.Data) {
		k.failf("upgrade", "%v stored %s in a format that cluster version 2 does not allow",
			request.Process, request.Key)
	}
}

func isVersion2Object(key string, data []byte) bool {
	if _, isTable := table.ParseObjectKey(key); isTable {
		return bytes.Contains(data, []byte(version2TableRoot))
	}
	hasEnvelope := func(envelope string) bool { return bytes.HasPrefix(data, []byte(envelope)) }
	return slices.ContainsFunc(version2Envelopes, hasEnvelope)
}
