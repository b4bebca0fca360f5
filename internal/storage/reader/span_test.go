package reader_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/task"
)

// observedStore has one object, and calls observe during each GET.
type observedStore struct {
	bucket.Store
	object  []byte
	observe func() error
}

func (s observedStore) Get(_ context.Context, _ string, part bucket.Range) (bucket.Object, error) {
	return bucket.Object{Data: s.object[part.Offset:][:part.Length]}, s.observe()
}

func TestSpanReadHoldsNoProcessorDuringGet(t *testing.T) {
	builder := table.NewBuilder(table.ID{Epoch: 1, Number: 1}, 4096, 0)
	for _, key := range []row.Key{
		{Account: []byte("alice")}, {Account: []byte("alice"), Collection: []byte("posts"), Name: []byte("1")},
	} {
		builder.Add(&row.Row{Key: key, Revision: record.Position{Epoch: 1, Index: 1}})
	}
	info, object := builder.Finish()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		pool := reader.NewPool(reader.Limits{MemoryBytes: 1 << 20, ColdCount: 1, ProcessorCount: 1})
		store := observedStore{object: object, observe: func() error {
			if reader.NewSource(ctx, bucket.Client{}, nil, pool).Run(func(*reader.Source) error { return nil }) != nil {
				return errors.New("another read got no processor during the GET")
			}
			return nil
		}}
		client := bucket.Client{Store: store, Runtime: task.Goroutines{}, MaxAttempts: 1}
		if err := reader.NewSource(ctx, client, nil, pool).Run(func(source *reader.Source) error {
			loaded, err := source.LoadMetadata(info)
			if err == nil {
				_, err = source.FetchSpans([]reader.Span{reader.NewSpan(loaded[0], &row.Everything)})
			}
			return err
		}); err != nil {
			t.Error(err)
		}
	})
}
