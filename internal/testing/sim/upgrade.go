package sim

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/heartbeat"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/storage/table/lzpack"
)

// releasedFormats restates what a node of a released cluster version accepts, so that a change to an
// encoder cannot hide itself.
type releasedFormats struct {
	lastFrame  wire.FrameType
	lastKind   record.EntryKind
	writeFlags byte
	tableRoots []string
	envelopes  []string

	hasDeletionMarkers, hasPackedBlocks bool
}

var formatsByVersion = map[clusterversion.Version]*releasedFormats{
	clusterversion.V4: {
		lastFrame: 48, lastKind: 3, writeFlags: 0b1011, tableRoots: []string{"QTBL\x02", "QTBL\x03"},
		envelopes: []string{
			"QMAP\x04", "QREG\x01", "QMAN\x02", "QMAN\x03", "QSEL\x02", "QSEG\x02", "QBND\x02", "QRMN\x02",
			"QANS\x01",
		},
	},
	clusterversion.V5: {
		lastFrame: 52, lastKind: 6, writeFlags: 0b101_1011, tableRoots: []string{"QTBL\x02", "QTBL\x03", "QTBL\x04"},
		envelopes: []string{
			"QMAP\x05", "QOLD\x01", "QREG\x01", "QMAN\x02", "QMAN\x03", "QMAN\x04", "QLST\x01", "QMRT\x01",
			"QSEL\x02", "QSEG\x02", "QBND\x02", "QRMN\x02", "QANS\x01",
		},
		hasDeletionMarkers: true, hasPackedBlocks: true,
	},
}

// scheduleFinalization lets an operator finalize a cluster of the previous version, mostly during the faults.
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
	version := k.current.ClusterVersion
	if member := k.current.FindMember(frame.To.Incarnation); frame.Type == wire.FrameBrownout &&
		version == clusterversion.V5 && (member == nil || member.GetSupportedVersion() > version) {
		return
	}
	if f := formatsByVersion[version]; f != nil && !frame.From.usesCopiedBucket() && !f.allowsFrame(frame) {
		k.failf("upgrade", "%v sent a frame of type %d that cluster version %d does not allow",
			frame.From, frame.Type, version)
	}
}

func (f *releasedFormats) allowsFrame(frame *Frame) bool {
	return frame.Type <= f.lastFrame && !slices.ContainsFunc(frame.Fragment.Entries, f.isNewerEntry)
}

func (f *releasedFormats) isNewerEntry(entry record.Entry) bool {
	if entry.Kind() != record.EntryWrite {
		return entry.Kind() > f.lastKind
	}
	write := entry.Write()
	return write.Encoded[len(record.RequestID{})]&^f.writeFlags != 0 ||
		write.DeleteAccount && write.OperationCount > 0 && !f.hasDeletionMarkers
}

func isProposalPut(request *BucketRequest) bool {
	return request.Method == MethodPut && strings.HasSuffix(request.Key, clustermap.ProposalKeySuffix)
}

func (k *checker) checkObjectVersion(request *BucketRequest) {
	// The proposal of a finalization precedes its map, and earlier releases read no proposal and no heartbeat.
	version := k.current.ClusterVersion
	if f := formatsByVersion[version]; f != nil && !isProposalPut(request) && request.Key != heartbeat.Key &&
		!f.allowsObject(request.Key, request.Data) {
		k.failf("upgrade", "%v stored %s in a format that cluster version %d does not allow",
			request.Process, request.Key, version)
	}
}

// checkVersionRows looks at each table's last key, since the versions of an account follow its records.
func (k *checker) checkVersionRows(request *BucketRequest, next *manifest.Manifest) {
	if k.current.ClusterVersion >= clusterversion.V5 {
		return
	}
	for info := range next.AllTables() {
		if info.Last.IsVersion() && info.Last.IsSeekableVersion() {
			k.failf("upgrade", "%v stored a seekable version in %s, which cluster version %d does not allow",
				request.Process, info.ID.ObjectKey(), k.current.ClusterVersion)
		}
	}
}

func (f *releasedFormats) allowsObject(key string, data []byte) bool {
	// A table list has the key of a table.
	if slices.ContainsFunc(f.envelopes, func(envelope string) bool { return bytes.HasPrefix(data, []byte(envelope)) }) {
		return true
	}
	_, isTable := table.ParseObjectKey(key)
	return isTable && (f.hasPackedBlocks || !hasPackedBlock(data)) &&
		slices.ContainsFunc(f.tableRoots, func(root string) bool { return bytes.Contains(data, []byte(root)) })
}

// hasPackedBlock reports whether a table has a block in an encoding that cluster version 4 lacks.
func hasPackedBlock(data []byte) bool {
	for {
		start := bytes.Index(data, []byte(lzpack.Magic))
		if start < 0 {
			return false
		}
		// Compressed bytes have the magic number by chance.
		block := data[start:][:lzpack.MeasureBlock(data[start:])]
		if _, err := lzpack.Decode(nil, block, lzpack.MaxContentBytes); err == nil {
			return true
		}
		data = data[start+1:]
	}
}
