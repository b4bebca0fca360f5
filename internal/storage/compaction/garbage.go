package compaction

import (
	"slices"

	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// sampleCount gives the estimate of hidden rows a standard error of at most 3%.
const sampleCount = 256

// EstimateGarbage returns the fraction of the bytes of m that a merge of all its runs would drop:
// tombstones, requests before horizonMs, records with a newer version, and versions before the history.
//
// It finds the last two kinds among the last keys of blocks, with the filters of newer runs. Those
// are a sample weighted by size, and cost no data GET. A small shard has too few blocks for that;
// with mayReadBlocks, its rows are sampled instead.
func EstimateGarbage(
	source *reader.Source, m *manifest.Manifest, horizonMs int64, blockBytes int, mayReadBlocks bool,
) (float64, error) {
	var totalBytes, garbageBytes, olderBytes int64
	samplesNewestRun := len(m.Runs) > 0 && shouldSampleNewestRun(m, mayReadBlocks)
	isSampled := func(index int) bool { return index > 0 || samplesNewestRun }
	for index, run := range m.Runs {
		for _, info := range run {
			totalBytes += info.DataBytes
			garbageBytes += info.TombstoneBytes
			if info.MaxRequestTimeMs < horizonMs {
				garbageBytes += info.RequestBytes
			}
			if isSampled(index) {
				olderBytes += info.DataBytes
			}
		}
	}
	if totalBytes == 0 {
		return 0, nil
	}
	s := sampler{source: source, intervalBytes: olderBytes/sampleCount + 1, historyStartIndex: m.History.StartIndex}
	s.readsBlocks = mayReadBlocks && s.intervalBytes < int64(blockBytes)/2
	// keys holds the samples of the runs that are older than index and that no run has hidden yet.
	var keys []sample
	for index := len(m.Runs) - 1; index >= 0; index-- {
		hiddenBytes, visible, err := probeRun(source, m.Runs[index], keys)
		if err == nil && isSampled(index) {
			keys, err = s.appendSamples(visible, m.Runs[index])
		}
		if err != nil {
			return 0, err
		}
		garbageBytes += hiddenBytes
	}
	return float64(garbageBytes+s.expiredBytes) / float64(totalBytes), nil
}

// shouldSampleNewestRun reports whether that run, which no other hides, may have many expired versions. On a shard
// that is not quiet, another run will soon be the newest.
func shouldSampleNewestRun(m *manifest.Manifest, isQuiet bool) bool {
	isRetained := func(info *table.Info) bool { return info.MaxIndex > m.History.StartIndex }
	return m.History.StartTimeUs > 0 && (len(m.Runs) == 1 || isQuiet && !slices.ContainsFunc(m.Runs[0], isRetained))
}

// probeRun divides keys into the size of those that run has a version of, and the others.
func probeRun(source *reader.Source, run manifest.Run, keys []sample) (hiddenBytes int64, visible []sample, err error) {
	keysByTable := map[table.ID][]sample{}
	var tables []*table.Info
	for _, next := range keys {
		info := run.FindTable(&next.key)
		if info == nil {
			visible = append(visible, next)
			continue
		}
		if keysByTable[info.ID] == nil {
			tables = append(tables, info)
		}
		keysByTable[info.ID] = append(keysByTable[info.ID], next)
	}
	err = visitMetadata(source, tables, func(metadata *table.Metadata) {
		for _, next := range keysByTable[metadata.Info.ID] {
			if metadata.MayContainKey(&next.key) {
				hiddenBytes += next.sizeBytes
			} else {
				visible = append(visible, next)
			}
		}
	})
	return hiddenBytes, visible, err
}

// sampler takes a key after every intervalBytes of stored records.
type sampler struct {
	source        *reader.Source
	intervalBytes int64
	readsBlocks   bool
	pendingBytes  int64
	// expiredBytes counts the samples that are versions replaced through historyStartIndex.
	historyStartIndex uint64
	expiredBytes      int64
}

func (s *sampler) appendSample(keys []sample, key *row.Key, sizeBytes int64) []sample {
	if key.IsRequest() || key.IsResults() {
		return keys
	}
	s.pendingBytes += sizeBytes
	if s.pendingBytes < s.intervalBytes {
		return keys
	}
	if !key.IsVersion() {
		keys = append(keys, sample{key.Clone(), s.pendingBytes})
	} else if _, replacement := key.ParseVersionKey(); replacement.Index <= s.historyStartIndex {
		s.expiredBytes += s.pendingBytes
	}
	s.pendingBytes = 0
	return keys
}

func (s *sampler) appendSamples(keys []sample, run manifest.Run) ([]sample, error) {
	var spans []reader.Span
	// Of tables far smaller than the interval, every stride-th stands for the others.
	stride := max(1, s.intervalBytes*int64(len(run))/run.SizeBytes())
	var tables []*table.Info
	for index := 0; index < len(run); index += int(stride) {
		tables = append(tables, run[index])
	}
	weight := float64(len(run)) / float64(len(tables))
	err := visitMetadata(s.source, tables, func(metadata *table.Metadata) {
		if s.readsBlocks {
			spans = append(spans, reader.NewSpan(metadata, &row.Everything))
			return
		}
		for index := range metadata.BlockCount() {
			key := metadata.GetLastKey(index)
			keys = s.appendSample(keys, &key, int64(weight*float64(metadata.GetStoredBytes(index))))
		}
	})
	if err != nil {
		return nil, err
	}
	stored, err := s.source.FetchSpans(spans)
	for index := 0; index < len(stored) && err == nil; index++ {
		keys, err = s.appendRowSamples(keys, &stored[index])
	}
	return keys, err
}

func (s *sampler) appendRowSamples(keys []sample, span *reader.StoredSpan) ([]sample, error) {
	storedFraction := float64(span.StoredBytes()) / float64(max(1, span.DecodedBytes()))
	for rows := span.IterateRows(&row.Everything); ; {
		next, err := rows.Next()
		if next == nil {
			return keys, err
		}
		keys = s.appendSample(keys, &next.Key, int64(float64(estimateRowBytes(next))*storedFraction)+1)
	}
}
