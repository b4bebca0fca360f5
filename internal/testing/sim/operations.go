package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
)

// execution is what the model makes of a write. It shares no code with package evaluation.
type execution struct {
	clock writeClock
	// failedIndexes has the operations for which the owner may reject the write.
	failedIndexes []int
	rows          []record.Row
	// effects has the last put or delete of each key.
	effects []record.Operation
	results []byte
}

// executeWrite runs the operations in order, as the write at position.
func (v accountVersion) executeWrite(
	write *record.Write, position record.Position, timelines record.Timelines, clock writeClock,
) execution {
	e := execution{clock: clock, rows: slices.Clone(v.rows)}
	expected := record.Revision{Position: write.IfAccountRevision, Timeline: write.IfAccountTimeline}
	if write.IfAccountExists && !v.exists ||
		write.HasIfAccountRevision && (!v.exists || !expected.Matches(timelines.GetRevision(v.position))) {
		e.failedIndexes = append(e.failedIndexes, record.NoOperation)
	}
	for index, operation := range write.Operations() {
		isUnordered := false
		if operation.Kind == record.OperationAppend {
			prefix := operation.Key
			operation.Key = fmt.Appendf(nil, "%s%v%04d", prefix, timelines.GetRevision(position), index)
			next, _ := searchRows(v.rows, operation.Collection, operation.Key)
			isUnordered = next < len(v.rows) && bytes.Equal(v.rows[next].Collection, operation.Collection) &&
				record.IsAppendedKey(prefix, v.rows[next].Key)
			operation.IfAbsent = true
		}
		if !e.executeOperation(operation, position, timelines) || isUnordered {
			e.failedIndexes = append(e.failedIndexes, index)
		}
	}
	if write.DeleteAccount {
		e.rows = nil
	}
	return e
}

// executeOperation has its effect even if its condition fails, since an owner checks timelines last.
func (e *execution) executeOperation(
	operation record.Operation, position record.Position, timelines record.Timelines,
) (isValid bool) {
	index, isFound := searchRows(e.rows, operation.Collection, operation.Key)
	expected := record.Revision{Position: operation.IfRevision, Timeline: operation.IfTimeline}
	isValid = (!operation.IfAbsent || !isFound) && (!operation.IfExists || isFound) &&
		(!operation.HasIfRevision || isFound && expected.Matches(timelines.GetRevision(e.rows[index].Revision)))
	switch operation.Kind {
	case record.OperationCheck:
		return isValid
	case record.OperationAdd:
		text, addition := "0", operation.GetAddition()
		if isFound {
			text = string(e.rows[index].Value)
		}
		sum, isInteger := new(big.Int).SetString(text, 10)
		if !isInteger || sum.String() != text || !sum.IsInt64() ||
			!sum.Add(sum, big.NewInt(addition.Delta)).IsInt64() ||
			sum.Int64() < addition.Min || sum.Int64() > addition.Max {
			return false
		}
		operation.Value, e.results = []byte(sum.String()), binary.AppendVarint(e.results, sum.Int64())
	default:
	}
	if isFound {
		operation = e.clock.resolveExpiry(operation, &e.rows[index])
		e.rows = slices.Delete(e.rows, index, index+1)
	} else {
		operation = e.clock.resolveExpiry(operation, nil)
	}
	if !operation.Delete {
		e.rows = slices.Insert(e.rows, index, record.Row{
			Collection: operation.Collection, Key: operation.Key, Value: operation.Value, Revision: position,
			ExpiresAtMs: operation.ExpiresAtMs,
		})
	}
	e.effects = append(slices.DeleteFunc(e.effects, func(earlier record.Operation) bool {
		return bytes.Equal(earlier.Collection, operation.Collection) && bytes.Equal(earlier.Key, operation.Key)
	}), operation)
	return isValid
}

// checkResolution compares the entry of an accepted request that needs resolution with the model's execution.
func (k *checker) checkResolution(s *shardHistory, entry *logEntry, e *execution) {
	request := &entry.write.Write
	isCorrect := len(e.effects) == 0 && !request.DeleteAccount
	if entry.Kind() == record.EntryWrite {
		logged := entry.Write()
		isCorrect = !isCorrect && logged.DeleteAccount == request.DeleteAccount &&
			slices.Equal(listEffects(logged.Operations()), listEffects(slices.All(e.effects))) &&
			bytes.Equal(entry.GetResults(), e.results)
	}
	if !isCorrect {
		k.failf("P2", "entry %v of shard %d is not what write %x resolves to, which is %v with the results %x",
			tracePosition(entry.Position()), s.id, request.ID, listEffects(slices.All(e.effects)), e.results)
	}
	k.Coverage.countIf(PathResolvedWrite, len(e.results) > 0)
}

// isEntryOf reports whether an EntryWrite is request, or claims to be its resolution.
func isEntryOf(entry *logEntry, request *record.Write) bool {
	logged := entry.Write()
	if !request.NeedsResolution() {
		return bytes.Equal(logged.Encoded, request.Encoded)
	}
	return logged.IsResolved && bytes.Equal(logged.Account, request.Account)
}

// counterNames are few, so that adds conflict, and apart from the keys of puts, whose values are no integers.
var counterNames = [][]byte{[]byte("n0"), []byte("n1")}

// drawComputedWrite returns a write of adds, appends and checks, among plain operations on the same keys.
func (w *workload) drawComputedWrite(account []byte, maxValueBytes int) *Call {
	header := record.WriteHeader{
		ID: w.newRequestID(w.maxRequestAge - w.drawSkewedDuration(w.maxRequestAge)), Account: account,
		IfAccountExists: w.drawChance(0.2),
	}
	var operations []record.Operation
	marker, plainIndex := w.newMarker(header.ID), w.random.IntN(6)
	for index := range drawOne(w.random, 1, 1, 2, 4) {
		operation := w.drawOperation(account, marker, maxValueBytes)
		operation.IfExists = !operation.IfAbsent && w.drawChance(0.1)
		if w.drawChance(0.7) {
			operation.Key = drawOne(w.random, counterNames...)
		}
		switch {
		case index != plainIndex:
			w.drawKind(&operation)
		case operation.Key[0] == 'n':
			// No put may leave a counter without an integer for good.
			operation.Delete, operation.Value = true, nil
		}
		w.maybeDrawExpiry(&operation, false)
		operations = append(operations, operation)
	}
	return w.NewWrite(header, operations...)
}

// drawKind turns a put or a delete into an add, an append or a check.
func (w *workload) drawKind(operation *record.Operation) {
	operation.Delete = false
	switch w.random.IntN(8) {
	case 0:
		operation.Kind, operation.Value = record.OperationCheck, nil
		operation.IfExists = operation.IfExists || !operation.HasCondition()
	case 1:
		*operation = record.Operation{
			Kind: record.OperationAppend, Collection: operation.Collection, Value: operation.Value,
			Key: drawOne(w.random, nil, operation.Key),
		}
	default:
		addition := record.NewAddition(drawOne[int64](w.random, 1, 1, 1, -1, -3, 0, 1000))
		if w.drawChance(0.2) {
			addition.Min, addition.Max = drawOne[int64](w.random, 0, -5), drawOne[int64](w.random, 3, math.MaxInt64)
		} else if w.drawChance(0.03) {
			addition.Delta = drawOne[int64](w.random, math.MinInt64, math.MaxInt64)
		}
		operation.Kind, operation.Value = record.OperationAdd, addition.Encode()
	}
}
