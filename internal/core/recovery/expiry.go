package recovery

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
)

// findEntriesEnd returns the highest position of the entries in a, or zero if it has none.
func (a StoredAnswer) findEntriesEnd() (end record.Position) {
	for _, fragment := range a.Fragments {
		if len(fragment.Entries) > 0 {
			end = record.MaxPosition(end, fragment.End())
		}
	}
	return end
}

func (a StoredAnswer) hasEntries() bool { return !a.findEntriesEnd().IsZero() }

// replaceCurrentAnswers is replaceAnswers with a PUT that expires. It leaves out the answers that have become
// obsolete meanwhile, whose entries may have been erased.
func replaceCurrentAnswers(ctx context.Context, config *Config, answers []StoredAnswer, etag string) (string, error) {
	isObsolete := func(stored StoredAnswer) bool {
		return stored.hasEntries() && config.IsObsolete(stored.Shard, stored.findEntriesEnd())
	}
	for slices.ContainsFunc(answers, StoredAnswer.hasEntries) {
		sent := answers
		expiring := config.Bucket.WithRenewingExpiry(ctx, func() bool { return !slices.ContainsFunc(sent, isObsolete) })
		if next, err := replaceAnswers(expiring, config, sent, etag); !errors.Is(err, bucket.ErrObsolete) {
			return next, err
		}
		answers = slices.DeleteFunc(slices.Clone(sent), isObsolete)
	}
	return replaceAnswers(ctx, config, answers, etag)
}

// MayStoreEntries reports whether a request is running, or a PUT with entries ended less than
// settlingTime ago.
func (w *AnswerWriter) MayStoreEntries(settlingTime time.Duration) bool {
	return w.isBusy || w.entriesStoredAt != 0 && w.manager.config.Executor.Now()-w.entriesStoredAt < settlingTime
}
