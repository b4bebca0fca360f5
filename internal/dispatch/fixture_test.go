package dispatch

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/sessions"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// The model node reads readsPerStep frames in each step.
const (
	stepDuration = 10 * time.Millisecond
	readsPerStep = 200
)

// model joins a Dispatcher to the sessions of one node. It is the Driver, and the node's wire.Sender.
type model struct {
	*Dispatcher
	t       *testing.T
	link    *Link
	table   *sessions.Table
	session *sessions.Session
	// requests is the node's socket.
	requests, replies []byte
	idleAt            time.Duration
	creditFactor      float64
	// decide, unless nil, returns after how many steps a write is answered, and its failure.
	decide             func(accountHash uint64) (stepCount int, failure *record.Error)
	delayedReplies     map[int][]byte
	step, attemptCount int
	lastRequestID      record.RequestID
	// valueBytes pad each write.
	valueBytes int
}

func newModel(t *testing.T) *model {
	m := newUnroutedModel(t)
	m.runSteps(3)
	return m
}

// newUnroutedModel returns a model whose request for the first routes is pending.
func newUnroutedModel(t *testing.T) *model {
	m := &model{t: t, creditFactor: 1, delayedReplies: map[int][]byte{}}
	random := rand.New(rand.NewPCG(1, 1))
	m.Dispatcher = New(Config{
		Driver: m, Endpoints: []string{"node"}, MaxPendingBytes: 256 << 20, NewRequestID: m.newRequestID,
		DrawDuration: func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) },
	})
	m.table = sessions.NewTable(sessions.Config{
		GetNow: func() time.Duration { return m.now }, GetCreditFactor: func() float64 { return m.creditFactor },
		IsSaturated: func() bool { return m.now-m.idleAt > 100*time.Millisecond },
	})
	m.table.SetRoutes(&wire.Routes{
		MapVersion: 1, Nodes: []wire.RouteNode{{Address: "node"}}, Owners: make([]int, 2),
	}, true)
	m.Submit(&Call{Request: Request{Deadline: Never, DriverState: func(*Call) {}}})
	return m
}

func (m *model) newRequestID() (id record.RequestID) {
	binary.BigEndian.PutUint64(id[:], uint64(m.now.Milliseconds())<<16)
	return id
}

func (m *model) Dial(link *Link)                     { m.link = link }
func (m *model) Disconnect(_ *Link, cause error)     { m.t.Fatalf("the client disconnected: %v", cause) }
func (m *model) Flush(*Link)                         {}
func (m *model) Finish(call *Call)                   { call.DriverState.(func(*Call))(call) }
func (m *model) SetTimer(time.Duration)              {}
func (m *model) PublishRoutes(*wire.Routes, []*Link) {}
func (m *model) ReportReplacement(*record.Error)     {}
func (m *model) Buffer() []byte                      { return m.replies }
func (m *model) Commit(buffer []byte)                { m.replies = buffer }
func (m *model) Backlog() int                        { return 0 }

// outcomes counts the results of some calls.
type outcomes struct {
	successCount, refusalCount, lateRefusalCount, maxStepCount int
}

func (m *model) submitWrite(accountHash uint64, isFailFast bool, onFinish func(*Call)) *Call {
	return m.submitWriteUntil(Never, accountHash, isFailFast, onFinish)
}

func (m *model) submitWriteUntil(
	deadline time.Duration, accountHash uint64, isFailFast bool, onFinish func(*Call),
) *Call {
	id := m.newRequestID()
	frame := binary.LittleEndian.AppendUint64(append(wire.BeginRequest(nil, wire.FrameWrite, 0), id[:]...), accountHash)
	frame = append(frame, make([]byte, m.valueBytes)...)
	call := &Call{Request: Request{
		Frame: wire.EndFrame(frame, 0), ShardHash: accountHash<<16 | accountHash&1,
		Deadline: deadline, DriverState: onFinish,
		IsMutation: true, HasGeneratedID: true, IsFailFast: isFailFast, IsBounded: true,
	}}
	m.Submit(call)
	return call
}

// hotAccount is an argument of submitWrites, and newAccounts stands for a different account in each call.
const hotAccount, newAccounts = 1, 0

func (m *model) submitWrites(count int, account uint64, isFailFast bool, results *outcomes) {
	firstStep := m.step
	onFinish := func(call *Call) {
		switch {
		case call.Failure == nil:
			results.successCount++
			results.maxStepCount = max(results.maxStepCount, m.step-firstStep)
		case call.Failure.Code != record.CodeBufferFull:
			m.t.Fatalf("a call failed with %v", call.Failure)
		case m.step == firstStep:
			results.refusalCount++
		default:
			results.lateRefusalCount++
		}
	}
	for range count {
		accountHash := account
		if account == newAccounts {
			accountHash = 100 + m.lastSequence
		}
		m.submitWrite(accountHash, isFailFast, onFinish)
	}
}

func (m *model) runSteps(stepCount int) {
	for range stepCount {
		m.runStep(readsPerStep)
	}
}

func (m *model) runStep(readCount int) {
	if m.timerAt <= m.now {
		m.Advance()
	}
	if m.session == nil {
		m.session = m.table.Open(m, wire.MinorVersion)
		m.link.HandleConnected(wire.MinorVersion)
	}
	m.requests = append(m.requests, m.link.TakeOutput(nil, true)...)
	if input := m.readRequests(readCount); len(input) > 0 {
		if _, err := m.link.HandleInput(input); err != nil {
			m.t.Fatal(err)
		}
	}
	m.step++
	m.SetTime(time.Duration(m.step) * stepDuration)
}

func (m *model) readRequests(readCount int) (replies []byte) {
	for ; readCount > 0 && len(m.requests) > 0; readCount-- {
		frameType, payloadBytes, _ := wire.ParseHeader(m.requests, wire.MaxPayloadBytes)
		m.handleRequest(frameType, m.requests[wire.HeaderBytes:][:payloadBytes])
		m.requests = m.requests[wire.HeaderBytes+payloadBytes:]
	}
	if readCount > 0 {
		m.idleAt = m.now
	}
	m.table.Advance()
	replies, m.replies = append(m.replies, m.delayedReplies[m.step]...), nil
	delete(m.delayedReplies, m.step)
	return replies
}

func (m *model) handleRequest(frameType wire.FrameType, payload []byte) {
	m.session.RecordFrame(frameType, len(payload))
	callID, body := binary.LittleEndian.Uint64(payload), payload[8:]
	var stepCount int
	var failure *record.Error
	if frameType == wire.FrameSubscribe {
		m.table.HandleSubscribe(m, callID, body)
		return
	}
	var result []byte
	if frameType == wire.FrameWrite {
		m.lastRequestID, body = record.RequestID(body), body[len(m.lastRequestID):]
	} else {
		result = binary.LittleEndian.AppendUint64(bytes.Clone(body), uint64(m.step))
	}
	if frameType == wire.FrameWrite || frameType == wire.FrameQuery {
		m.attemptCount++
		if m.decide != nil {
			stepCount, failure = m.decide(binary.LittleEndian.Uint64(body))
		}
	}
	if step := m.step + stepCount; failure == nil {
		m.delayedReplies[step] = wire.AppendReply(m.delayedReplies[step], callID, result)
	} else {
		m.delayedReplies[step] = wire.AppendErrorReply(m.delayedReplies[step], callID, failure)
	}
}
