package sim

import (
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

var frameNames = map[wire.FrameType]string{
	wire.FrameAppend: "append", wire.FrameAppendReply: "append-reply",
	wire.FrameLogQuery: "log-query", wire.FrameLogAnswer: "log-answer",
	wire.FrameFetch: "fetch", wire.FrameFetchReply: "fetch-reply",
	wire.FrameHedge: "hedge", wire.FrameHedgeReply: "hedge-reply",
	wire.FrameGapFill: "gap-fill", wire.FrameGapFillReply: "gap-fill-reply",
	wire.FrameConfirm: "confirm", wire.FrameConfirmReply: "confirm-reply",
	wire.FrameCacheHint: "cache-hint", wire.FrameDurablePoints: "durable-points",
	wire.FrameWatermarkQuery: "watermark-query", wire.FrameWatermarkReply: "watermark-reply",
	wire.FrameBrownout: "brownout",
}

type trace struct {
	output io.Writer
	prefix string
	hash   uint64
	// lastReports has each process's last traced report, so that only changes are traced.
	lastReports map[*Process]string
}

// GetTraceHash returns a digest of the time and content of every frame, reply and bucket request.
func (c *Cluster) GetTraceHash() uint64 { return c.trace.hash }

func (c *Cluster) hashEvent(p *Process, content uint64) {
	const multiplier = 0x9e3779b97f4a7c15
	c.trace.hash = ((c.trace.hash^uint64(c.now))*multiplier ^ uint64(p.Incarnation) ^ content) * multiplier
}

func (c *Cluster) isTracing() bool { return c.trace.output != nil }

func (c *Cluster) tracef(format string, arguments ...any) {
	if c.isTracing() {
		fmt.Fprintf(c.trace.output, "%10.6f %s%s\n", c.now.Seconds(), c.trace.prefix, fmt.Sprintf(format, arguments...))
	}
}

// tracePosition prints a position as epoch/index.
type tracePosition record.Position

func (p tracePosition) String() string { return fmt.Sprintf("%d/%d", p.Epoch, p.Index) }

func (c *Cluster) recordFrame(frame *Frame) {
	c.hashEvent(frame.To, xxhash.Sum64(frame.Payload))
	frame.From.usage.addFrame(frame)
	c.countStep()
	if !c.isTracing() {
		return
	}
	switch m := &frame.Message; frame.Type {
	case wire.FrameHeartbeat, wire.FrameMap:
	case wire.FrameReport:
		report, _, _ := strings.Cut(string(frame.Payload), `,"Figures"`)
		report, _, _ = strings.Cut(report, `,"RequestCounts"`)
		for _, p := range c.processes {
			report = strings.ReplaceAll(report, fmt.Sprint(uint64(p.Incarnation)), p.name)
		}
		report = fmt.Sprintf("%v -> %v report %s", frame.From, frame.To, report)
		if report != c.trace.lastReports[frame.From] {
			c.trace.lastReports[frame.From] = report
			c.tracef("%s", report)
		}
	case wire.FrameConfirm, wire.FrameConfirmReply:
		c.tracef("%v -> %v %s round %d", frame.From, frame.To, frameNames[frame.Type], m.Round)
	default:
		c.tracef("%v -> %v %s s%d e%d round %d entries %d end %v durable %v floor %d accepted %t",
			frame.From, frame.To, frameNames[frame.Type],
			m.Shard, m.Epoch, m.Round, len(m.Fragment.Entries), tracePosition(m.End),
			tracePosition(m.Durable), m.BaseIndex, m.IsAccepted)
	}
}

func (c *Cluster) recordRequest(request *BucketRequest, action Action) {
	c.hashEvent(request.Process, xxhash.Sum64String(request.Key)^xxhash.Sum64(request.Data))
	if c.isTracing() {
		c.tracef("%v %s %s: %v", request.Process, request.Method, request.Key, action)
	}
}

// traceMap describes what next changes.
func (c *Cluster) traceMap(previous, next *clustermap.Map) {
	if !c.isTracing() {
		return
	}
	var members []string
	for _, member := range next.Members {
		earlier := previous.FindMember(member.Incarnation)
		if earlier != nil && *earlier == member && member.State == clustermap.Dead {
			continue
		}
		members = append(members, fmt.Sprintf("%v=%v%s",
			c.byIncarnation[member.Incarnation], member.State, map[bool]string{true: ",draining"}[member.IsDraining]))
	}
	c.tracef("map %d: controller %v, in-sync %t, %v, %d loss reports",
		next.Version, c.byIncarnation[next.Controller], next.IsInSync, members, len(next.LossReports))
	for index, shard := range next.Shards {
		earlier := previous.Shards[index]
		if earlier.DurableEpoch == shard.DurableEpoch && slices.Equal(earlier.Configs, shard.Configs) {
			continue
		}
		var configs []string
		for _, config := range shard.Configs {
			configs = append(configs, fmt.Sprintf("e%d%v%v%s",
				config.Epoch, c.findProcesses(config.Replicas[:]), c.findProcesses(config.Witnesses[:]),
				map[bool]string{false: " inactive"}[config.IsActive]))
		}
		c.tracef("map %d: s%d durable epoch %d: %s",
			next.Version, index, shard.DurableEpoch, strings.Join(configs, ", "))
	}
}

// logWriter puts a process's log lines into the trace.
type logWriter struct{ *Process }

func (w logWriter) Write(line []byte) (int, error) {
	w.cluster.tracef("%v logs %s", w.Process, strings.TrimSpace(string(line)))
	return len(line), nil
}

func (c *Cluster) newLogger(p *Process) *slog.Logger {
	if !c.isTracing() {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(logWriter{p},
		&slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return attribute
		}}))
}
