package reads

import (
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

// AddToBatch may precede Run on its thread, with the same query.
func (r *DetachedRead) AddToBatch(batch *reader.Batch, query *record.Query) {
	batch.AddQuery(&r.view, query)
}
