package reads

import (
	"github.com/wuhollow/qshard/internal/storage/reader"
)

// AddToBatch may precede Run on its thread, with the same query.
func (q *DetachedQuery) AddToBatch(batch *reader.Batch) {
	batch.AddQuery(&q.view, &q.query)
}
