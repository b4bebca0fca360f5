// Package following has both ends of the link between a standby cluster and its source. A Server answers pulls for the
// shards that a source's node owns, and keeps no state for them. A Puller sends them for the shards that a standby's
// node owns, and appends the replies. Both belong to the event loop. See journal/decisions/standby-follows-source.md.
package following

import (
	"math"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/changefeed"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/pull"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage/changelog"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/reads"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	// A look at a shard and each entry count as overheadBytes of work. A waiting request takes jobBytes and its body.
	overheadBytes, jobBytes = 64, 256
	// maxBacklogBytes of unread replies get a connection refusals.
	maxBacklogBytes = 4 << 20
)

var errBusy = record.NewRefusal(record.CodeUnavailable, record.CauseNode, maxBurst,
	"the source's node is sending as much to standbys as it may")

// SourceShard is a shard that a source's node serves.
type SourceShard interface {
	changefeed.Source
	// GetCheckpoint returns one that is in the bucket.
	GetCheckpoint() record.Checkpoint
	// GetDelayAfter returns the age of the first entry after a durable index, or 0 if there is none.
	GetDelayAfter(index uint64) time.Duration
	// FindFinalIndex returns the index after which the shard will have no write, or 0 if standbyID may not rely on one
	// yet. A switchover needs the stop in the map, and a forced one needs it there or on the node's disk.
	FindFinalIndex(standbyID string, handover record.Handover) uint64
	// ReadTables runs read in a task, on the shard's manifest, and then calls done.
	ReadTables(caller reads.Caller, timeout time.Duration,
		read func(*reader.Source, *manifest.Manifest) error, done func(*record.Error))
}

// ServerConfig configures a Server.
type ServerConfig struct {
	// FindShard returns a shard, or why this node does not serve it now.
	FindShard func(record.ShardID) (SourceShard, *record.Error)
	GetMap    func() *clustermap.Map
	Executor  task.Executor
	// CheckLease keeps an owner that was replaced from telling a standby that it has caught up.
	CheckLease       func() *record.Error
	GetClusterTimeMs func() int64
	// RequestStop stops the cluster for a standby: at once if isForced, and otherwise through its map.
	RequestStop func(standbyID string, isForced bool)
}

// Server answers the pulls of standbys.
type Server struct {
	// SentBytes counts the bytes of all replies.
	SentBytes uint64

	config ServerConfig
	pacer  pacer
	// encoded holds the entries of a reply until it is sent.
	encoded []byte
}

// NewServer returns a Server.
func NewServer(config ServerConfig) *Server {
	return &Server{config: config, pacer: pacer{executor: config.Executor}}
}

// HandleRequest takes the body of a FramePull. The reply may come later.
func (s *Server) HandleRequest(client wire.Sender, callID uint64, body []byte) {
	request, err := pull.ParseRequest(body)
	if err == nil {
		s.applyForcedStop(request)
		err = s.checkRequest(request)
	}
	switch {
	case err != nil:
		sendFailure(client, callID, err)
	case len(request.Cursors) == 0:
		m := s.config.GetMap()
		epoch, _ := m.EstimateEpoch(time.UnixMilli(s.config.GetClusterTimeMs()))
		s.sendReply(client, callID,
			&pull.Reply{Source: pull.Source{ClusterID: m.ClusterID, ShardCount: len(m.Shards), Epoch: epoch}})
	default:
		if request.Handover == record.HandoverSwitchover {
			s.config.RequestStop(request.StandbyID, false)
		}
		s.pacer.submit(pacedJob{
			run:    func() int { return s.serveRequest(client, callID, request) },
			refuse: func() { sendFailure(client, callID, errBusy) }, sizeBytes: jobBytes + len(body),
		})
	}
}

// applyForcedStop does not depend on whether this process can answer, since a promotion goes on without an answer.
func (s *Server) applyForcedStop(request *pull.Request) {
	m := s.config.GetMap()
	if request.Handover >= record.HandoverForced && request.SourceID == m.ClusterID &&
		m.ClusterVersion >= clusterversion.V5 && !m.IsStandby() {
		s.config.RequestStop(request.StandbyID, true)
	}
}

func (s *Server) serveRequest(client wire.Sender, callID uint64, request *pull.Request) (workBytes int) {
	switch err := s.checkRequest(request); {
	case err != nil:
		sendFailure(client, callID, err)
	case client.Backlog() > maxBacklogBytes:
		sendFailure(client, callID, errBusy)
	case request.IsCopy():
		workBytes = s.startCopy(client, callID, request)
	default:
		var reply *pull.Reply
		reply, workBytes = s.readShards(s.config.GetMap(), request)
		s.sendReply(client, callID, reply)
	}
	return workBytes + overheadBytes*len(request.Cursors)
}

func sendFailure(client wire.Sender, callID uint64, err error) {
	client.Commit(wire.AppendErrorReply(client.Buffer(), callID, record.ConvertError(err)))
}

func (s *Server) checkRequest(request *pull.Request) error {
	if failure := s.config.CheckLease(); failure != nil {
		return failure
	}
	m := s.config.GetMap()
	switch {
	case m.ClusterVersion < clusterversion.V5:
		return record.Errorf(record.CodeInvalidArgument,
			"a standby needs cluster version %d on its source; run 'qshard finalize-upgrade' there", clusterversion.V5)
	case m.IsStandby():
		return record.Errorf(record.CodeInvalidArgument, "cluster %s is itself a standby", m.ClusterID)
	case m.Settings.IsSet() && m.Settings.HistoryRetention == 0:
		return record.Errorf(record.CodeInvalidArgument,
			"the source keeps no history for a standby to follow; raise its setting history-retention")
	case len(request.Cursors) == 0:
		return nil
	case request.SourceID != m.ClusterID:
		return record.Errorf(record.CodeInvalidArgument,
			"the standby follows cluster %.64q, but its endpoints lead to cluster %s", request.SourceID, m.ClusterID)
	}
	if err := clustermap.CheckStandbyShardCount(request.ShardCount, len(m.Shards)); err != nil {
		return record.Errorf(record.CodeInvalidArgument, "%v", err)
	}
	return nil
}

func (s *Server) sendReply(client wire.Sender, callID uint64, reply *pull.Reply) {
	buffer := client.Buffer()
	frame := pull.AppendReply(append(wire.BeginRequest(buffer, wire.FrameReply, callID), byte(record.CodeOK)), reply)
	s.SentBytes += uint64(len(frame) - len(buffer))
	client.Commit(wire.EndFrame(frame, len(buffer)))
}

func (s *Server) readShards(m *clustermap.Map, request *pull.Request) (_ *pull.Reply, workBytes int) {
	reply := &pull.Reply{Sections: make([]pull.Section, len(request.Cursors)), HistoryGap: m.Settings.HistoryGap}
	demand := new(changelog.Demand)
	s.encoded = s.encoded[:0]
	for index, cursor := range request.Cursors {
		if workBytes > request.MaxBytes {
			reply.Sections[index].State = change.HasMore
			continue
		}
		r, failure := s.beginRead(m, request, cursor)
		if failure == nil {
			r.encoded = s.encoded
			failure = r.readToEnd(request, &changelog.Query{
				MaxCount: math.MaxInt, MaxBytes: request.MaxBytes - workBytes, IsForStandby: true, Demand: demand,
			})
			s.encoded, workBytes, reply.Sections[index] = r.encoded, workBytes+r.workBytes, r.section
		}
		if failure != nil {
			reply.Sections[index] = pull.Section{State: change.Failed, Failure: failure}
		}
	}
	demand.Submit()
	if cap(s.encoded) > 2*pull.MaxReplyBytes {
		s.encoded = nil
	}
	return reply, workBytes
}

// beginRead finds the cursor's source shard, and checks that it still has all that the cursor relies on.
func (s *Server) beginRead(m *clustermap.Map, request *pull.Request, cursor pull.Cursor) (*shardRead, *record.Error) {
	id := record.SelectShard(uint64(cursor.Shard), len(m.Shards))
	shard, failure := s.config.FindShard(id)
	if failure != nil {
		return nil, failure
	}
	r := &shardRead{
		current: m, id: id, shard: shard, nowUs: s.config.GetClusterTimeMs() * 1000,
		sectionWriter: sectionWriter{standbyShard: cursor.Shard, shardCount: request.ShardCount},
	}
	r.position, r.sent = cursor.Position, cursor.Position
	return r, r.adoptEpoch()
}
