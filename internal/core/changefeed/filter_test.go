package changefeed

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/changelog"
)

// omittingShard omits as many writes as a query permits.
type omittingShard struct {
	fakeShard
	omittedCount int
}

func (s *omittingShard) ReadChanges(query changelog.Query) (changelog.Page, *record.Error) {
	count := query.MaxOmittedCount
	s.omittedCount += count
	return changelog.Page{EndIndex: uint64(count), HasMore: true, OmittedCount: count}, nil
}

func TestOmittedWritesCountTowardTheRateOfWork(t *testing.T) {
	const pollCount, duration = 1000, 100 * time.Millisecond
	f, shard := newFixture(t, 1), new(omittingShard)
	f.config.FindSource = func(record.ShardID) (Source, *record.Error) { return shard, nil }
	f.cursor.Filter = change.Filter{AccountPrefix: "other"}
	for callID := range uint64(pollCount) {
		f.sendRequest(callID, change.MaxItemCount, 0)
	}
	replyCount := len(f.runFor(duration))
	limit := int((duration+maxBurst)*workBytesPerSecond/time.Second)/overheadBytes + maxOmittedCount
	if replyCount == 0 || shard.omittedCount > limit || shard.omittedCount > (replyCount+1)*maxOmittedCount {
		t.Errorf("%d replies have passed %d writes, expected at most %d each and %d in all",
			replyCount, shard.omittedCount, maxOmittedCount, limit)
	}
}
