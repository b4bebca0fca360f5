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
	isRunning bool
	endedAt   time.Duration
}

// maybeReadAnswers gives the stored answers of process to all recoveries. age is that of the caller.
func (m *Manager) maybeReadAnswers(process clustermap.Incarnation, age time.Duration) {
	executor, last := m.config.Executor, m.answerReads[process]
	if last.isRunning || executor.Now()-last.endedAt < min(age/pollBackoffDivisor, maxPollInterval) {
		return
	}
	m.answerReads[process] = answerRead{isRunning: true}
	isDead := m.current.GetState(process) == clustermap.Dead
	executor.Spawn(func(ctx context.Context) func() {
		answers, err := readAnswers(bucket.WithPriority(ctx, bucket.PriorityRecovery),
			m.config.Bucket.WithMaxAttempts(1), process)
		return func() {
			m.answerReads[process] = answerRead{endedAt: executor.Now()}
			if err != nil && !errors.Is(err, bucket.ErrNotFound) {
				m.config.Logger.Warn("reading stored answers failed",
					"object", logstream.GetAnswersKey(process), "error", err)
			}
			byShard := make(map[record.ShardID]StoredAnswer, len(answers))
			for _, stored := range answers {
				byShard[stored.Shard] = stored
			}
			isFinal := isDead && (err == nil || errors.Is(err, bucket.ErrNotFound) || record.IsCorruption(err))
			for _, r := range m.recoveries {
				if stored, exists := byShard[r.header.Shard]; exists {
					r.handleStoredAnswer(process, stored)
				}
				if isFinal && r.phase == phaseQuerying && !slices.Contains(r.finalAnswers, process) {
					r.finalAnswers = append(r.finalAnswers, process)
					r.Advance()
				}
			}
		}
	})
}

// awaitsFinalAnswers reports whether a dead witness may have stored a fragment that counts, and reads its answers.
func (r *Recovery) awaitsFinalAnswers(earlier []clustermap.Config) (isAwaited bool) {
	for _, config := range earlier {
		if !quorum.HasFollowerLog(&config, r.getStatus) {
			continue
		}
		for _, witness := range config.Witnesses[:config.CountWitnesses()] {
			if r.manager.current.GetState(witness) == clustermap.Dead && !r.hasAnswered(witness, config.Epoch) &&
				!slices.Contains(r.finalAnswers, witness) {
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
