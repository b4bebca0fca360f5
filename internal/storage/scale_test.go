package storage

import "github.com/wuhollow/qshard/internal/storage/pipeline"

// ScaleWindow divides the window of merges and erasures. A lower MemtableLimitBytes would also make manifests look
// large, since a smaller table has no smaller description.
func (e *Engine) ScaleWindow(divisor int64) {
	e.pipelines.CompactionWindow = pipeline.NewWindow(baseTransferBytes/divisor, e.config.MemtableLimitBytes/3/divisor)
}
