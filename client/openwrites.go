package client

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

const keptWriteReadConcurrency = 64

// keptWrites has, by the position of a write, the operations of a backfill that were left out for it.
type keptWrites map[record.Position][]Operation

// computeFingerprint does not depend on the order of operations.
func computeFingerprint(operations []Operation) (fingerprint uint32) {
	var encoded []byte
	for _, operation := range operations {
		encoded = codec.AppendBytes(codec.AppendBytes(encoded[:0], operation.Collection), operation.Key)
		if !operation.Delete {
			encoded = codec.AppendUint64(encoded, xxhash.Sum64(operation.Value))
		}
		fingerprint += uint32(xxhash.Sum64(encoded))
	}
	return fingerprint
}

// findDoubtfulRecords considers those of kept that equal an unanswered write of the backfill, and returns their
// records that would have changed. Such a write may still be a user's, since the history keeps neither request IDs
// nor conditions.
func (b *Backfill) findDoubtfulRecords(
	ctx context.Context, account string, kept keptWrites,
) (names []RecordName, hasOpenWrite bool, _ error) {
	fingerprints := b.own.listOpenFingerprints(account)
	if len(kept) == 0 || len(fingerprints) == 0 {
		return nil, false, nil
	}
	present, err := b.client.readPresent(ctx, []byte(account))
	if err != nil {
		return nil, false, err
	}
	var mutex sync.Mutex
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(keptWriteReadConcurrency)
	for position, skipped := range kept {
		readers.Go(func() error {
			start := present
			start.NextIndex = position.Index
			write, err := b.client.findChange(ctx, []byte(account), start, func(Change) bool { return true })
			if err != nil || !slices.Contains(fingerprints, computeFingerprint(write.Operations)) {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			hasOpenWrite = true
			for _, operation := range skipped {
				if !containsOperation(write.Operations, operation) {
					names = append(names, RecordName{operation.Collection, operation.Key})
				}
			}
			return nil
		})
	}
	err = readers.Wait()
	return names, hasOpenWrite, err
}

func containsOperation(operations []Operation, a Operation) bool {
	return slices.ContainsFunc(operations, func(b Operation) bool {
		return a.Key == b.Key && a.Collection == b.Collection && a.Delete == b.Delete && bytes.Equal(a.Value, b.Value)
	})
}
