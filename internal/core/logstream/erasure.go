package logstream

import (
	"context"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
)

// HasSegments reports whether any segment of the stream is left in the bucket.
func (s Stream) HasSegments(ctx context.Context) (bool, error) {
	objects, err := s.Client.List(ctx, getSlotPrefix(s.ID))
	return slices.ContainsFunc(objects, func(object bucket.ObjectInfo) bool {
		_, _, isSlot := ParseSlotKey(object.Key)
		return isSlot && !IsSeal(int(object.SizeBytes))
	}), err
}
