package history

import (
	"errors"

	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

// Merge is consecutive intervals that can become one.
type Merge struct {
	Inputs   []manifest.Interval
	Timeline Timeline
}

// SelectMerge returns the first two or more of candidates whose writes take at most maxBytes together, or else no
// inputs. Stored sizes do not bound that, and ReadWrites holds a whole interval. None of the first skippedCount
// candidates fits with its successor.
func SelectMerge(
	source *reader.Source, candidates []manifest.Interval, maxBytes int64,
) (merge Merge, skippedCount int, err error) {
	// The source retains what this reads, for the passes below.
	if _, err := source.LoadMetadataForPass((&manifest.History{Intervals: candidates}).ListTables()...); err != nil {
		return Merge{}, 0, err
	}
	var totalBytes int64
	end := 0
	for ; end < len(candidates); end++ {
		sizeBytes, err := measureWrites(source, &candidates[end], maxBytes)
		if err != nil {
			return Merge{}, 0, err
		}
		if totalBytes += sizeBytes; totalBytes > maxBytes {
			if end-skippedCount > 1 {
				break
			}
			skippedCount, totalBytes = end, sizeBytes
		}
	}
	if end-skippedCount < 2 {
		return Merge{}, skippedCount, nil
	}
	merge.Inputs = candidates[skippedCount:end]
	for index := range merge.Inputs {
		timeline, err := ReadTimeline(source, &merge.Inputs[index])
		if err != nil {
			return Merge{}, 0, err
		}
		merge.Timeline.extend(timeline)
	}
	return merge, skippedCount, nil
}

// measureWrites returns the size of the result of ReadWrites, or any number above maxBytes if that is larger.
func measureWrites(source *reader.Source, interval *manifest.Interval, maxBytes int64) (sizeBytes int64, _ error) {
	entries, err := ReadWrites(source, interval, maxBytes)
	if tooLarge, isTooLarge := errors.AsType[*TooLargeError](err); isTooLarge {
		return tooLarge.DecodedBytes, nil
	}
	for _, entry := range entries {
		sizeBytes += int64(len(entry))
	}
	return sizeBytes, err
}
