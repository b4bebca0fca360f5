package s3store

import "github.com/wuhollow/qshard/internal/bucket"

// GetWriteRate returns the current limit on the writes of priority.
func (s *Store) GetWriteRate(priority bucket.Priority) float64 { return s.writeLane.getRate(priority) }
