package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// A process that its peers cannot reach answers through the bucket. A stored answer is no different
// from a delayed frame, so any version of the object is safe to use, and a missing one is silence.

const (
	// A recovery reads a process's answers again after 1/pollBackoffDivisor of its own age.
	pollBackoffDivisor = 8
	maxPollInterval    = 2 * time.Second
)

var answersFormat = codec.Format{Magic: "QANS", Version: 1}

// StoredAnswer is an answer with the entries of its witness fragments. Those of its log are in the
// process's stream.
type StoredAnswer struct {
	*protocol.LogAnswer
	Fragments []record.Fragment
}

// EncodeAnswers returns the object that holds the answers of process.
func EncodeAnswers(process clustermap.Incarnation, answers []StoredAnswer) []byte {
	data := codec.AppendUvarint(codec.AppendUint64(answersFormat.Begin(nil), uint64(process)), uint64(len(answers)))
	for _, stored := range answers {
		data = codec.AppendUvarint(stored.AppendTo(data), uint64(len(stored.Fragments)))
		for _, fragment := range stored.Fragments {
			data = record.AppendFragment(data, fragment)
		}
	}
	return answersFormat.End(data, 0)
}

// DecodeAnswers is the inverse of EncodeAnswers. The entries alias data.
func DecodeAnswers(process clustermap.Incarnation, data []byte) (answers []StoredAnswer, err error) {
	payload, err := answersFormat.Open(data)
	if err != nil {
		return nil, err
	}
	d := codec.NewDecoder(payload)
	if writer := clustermap.Incarnation(d.ReadUint64()); writer != process {
		return nil, fmt.Errorf("it holds the answers of process %v, expected %v", writer, process)
	}
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		stored := StoredAnswer{LogAnswer: protocol.ReadLogAnswer(&d, protocol.ReadHeader(&d))}
		for fragmentCount := d.ReadCount(); fragmentCount > 0 && !d.Failed(); fragmentCount-- {
			stored.Fragments = append(stored.Fragments, record.ReadFragment(&d, nil))
		}
		answers = append(answers, stored)
	}
	if err := d.Finish(); err != nil {
		return nil, err
	}
	return answers, nil
}

func readAnswers(ctx context.Context, client bucket.Client, process clustermap.Incarnation) ([]StoredAnswer, error) {
	object, err := client.Get(ctx, logstream.GetAnswersKey(process), bucket.Range{})
	if err != nil {
		return nil, err
	}
	answers, err := DecodeAnswers(process, object.Data)
	if err != nil {
		return nil, record.NewCorruptionError(logstream.GetAnswersKey(process), err)
	}
	return answers, nil
}

// answerRead is the last read of a process's stored answers.
type answerRead struct {
	isRunning, isFinal bool
	endedAt            time.Duration
}

// storedAnswerRead is a completed read of the stored answers of process. They are final if it was dead before.
type storedAnswerRead struct {
	process clustermap.Incarnation
	isFinal bool
}

// maybeReadAnswers gives the stored answers of process to all recoveries. age is that of the caller.
func (m *Manager) maybeReadAnswers(process clustermap.Incarnation, age time.Duration) {
	executor, last := m.config.Executor, m.answerReads[process]
	read := storedAnswerRead{process, m.current.GetState(process) == clustermap.Dead}
	// A failover waits for the first read after a death.
	if read.isFinal == last.isFinal &&
		(last.isRunning || executor.Now()-last.endedAt < min(age/pollBackoffDivisor, maxPollInterval)) {
		return
	}
	m.answerReads[process] = answerRead{isRunning: true, isFinal: read.isFinal}
	executor.Spawn(func(ctx context.Context) func() {
		answers, err := readAnswers(bucket.WithPriority(ctx, bucket.PriorityRecovery),
			m.config.Bucket.WithMaxAttempts(1), process)
		return func() {
			if m.answerReads[process].isFinal == read.isFinal {
				m.answerReads[process] = answerRead{isFinal: read.isFinal, endedAt: executor.Now()}
			}
			if err != nil && !errors.Is(err, bucket.ErrNotFound) {
				m.config.Logger.Warn("reading stored answers failed",
					"object", logstream.GetAnswersKey(process), "error", err)
			}
			byShard := make(map[record.ShardID]StoredAnswer, len(answers))
			for _, stored := range answers {
				byShard[stored.Shard] = stored
			}
			isRead := err == nil || errors.Is(err, bucket.ErrNotFound) || record.IsCorruption(err)
			for _, r := range m.recoveries {
				if stored, exists := byShard[r.header.Shard]; exists {
					r.handleStoredAnswer(process, stored)
				}
				if isRead && r.phase == phaseQuerying && !slices.Contains(r.storedAnswerReads, read) {
					r.storedAnswerReads = append(r.storedAnswerReads, read)
					r.Advance()
				}
			}
		}
	})
}

// awaitsWitnesses reports whether a witness may yet supply writes, and reads the stored answers of those that do not
// reply. Before a loss, any witness gets that one chance. Otherwise only a dead one's answer can end a wait.
func (r *Recovery) awaitsWitnesses(earlier []clustermap.Config, isLossy bool) (isAwaited bool) {
	for _, config := range earlier {
		hasFollower := quorum.HasFollowerLog(&config, r.getStatus)
		for _, witness := range config.Witnesses[:config.CountWitnesses()] {
			isDead := r.manager.current.GetState(witness) == clustermap.Dead
			switch {
			case r.hasAnswered(witness, config.Epoch), !isLossy && (!hasFollower || !isDead):
			case r.isAnswerDue(witness) && r.getNow()-r.StartedAt <= peer.SilenceTimeout:
				isAwaited = true
			case !slices.Contains(r.storedAnswerReads, storedAnswerRead{witness, isDead}):
				isAwaited = true
				r.manager.maybeReadAnswers(witness, r.getNow()-r.StartedAt)
			}
		}
	}
	return isAwaited
}

func (r *Recovery) handleStoredAnswer(process clustermap.Incarnation, stored StoredAnswer) {
	// An answer to a later epoch may omit what that epoch has superseded. A process that is dead in this
	// map has adopted none, so its answer is a final one that also covers this epoch.
	maxEpoch := r.header.Epoch
	if r.manager.current.GetState(process) == clustermap.Dead {
		maxEpoch++
	}
	if r.phase == phaseQuerying && stored.Epoch <= maxEpoch && !r.hasAnswered(process, stored.Epoch-1) {
		r.addAnswer(answer{LogAnswer: stored.LogAnswer, process: process, fragments: stored.Fragments})
		r.Advance()
	}
}
