package recovery

import (
	"context"
	"errors"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
)

// PruneAnswers drops the stored answers of an absent process that m supersedes, with the values in them. It is task
// code.
func PruneAnswers(ctx context.Context, client bucket.Client, process clustermap.Incarnation, m *clustermap.Map) error {
	return filterAnswers(ctx, client, process, func(answers StoredAnswers) (StoredAnswers, error) {
		// An owner that is up in m may have failed since. Only a map from after the answer shows that it has returned.
		if slices.ContainsFunc(answers, func(stored StoredAnswer) bool {
			return stored.isSupersededIn(m) && stored.holdsUnsupersededEntries(m)
		}) {
			latest, err := clustermap.LoadDescendant(ctx, client, m)
			if err != nil {
				return nil, err
			}
			m = latest.Map
		}
		return slices.DeleteFunc(answers, func(stored StoredAnswer) bool { return stored.isSupersededIn(m) }), nil
	})
}

func (a StoredAnswer) isSupersededIn(m *clustermap.Map) bool {
	return int(a.Shard) >= len(m.Shards) || a.Epoch <= m.Shards[a.Shard].DurableEpoch && !a.holdsEntriesOfFailedOwner(m)
}

func (a StoredAnswer) holdsUnsupersededEntries(m *clustermap.Map) bool {
	return int(a.Shard) < len(m.Shards) && slices.ContainsFunc(a.WitnessFragments,
		func(fragment protocol.WitnessFragment) bool {
			return fragment.End != fragment.Base && fragment.Epoch >= m.Shards[a.Shard].DurableEpoch
		})
}

// filterAnswers replaces the object conditionally and does not delete it, because process may be storing newer answers.
func filterAnswers(
	ctx context.Context, client bucket.Client, process clustermap.Incarnation,
	selectKept func(StoredAnswers) (StoredAnswers, error),
) error {
	key := logstream.GetAnswersKey(process)
	object, err := client.Get(ctx, key, bucket.Range{})
	for err == nil {
		// A damaged object is no answer, but may still hold values.
		answers, decodeErr := DecodeAnswers(process, object.Data)
		storedCount := len(answers)
		if answers, err = selectKept(answers); err != nil || decodeErr == nil && len(answers) == storedCount {
			return err
		}
		_, err = client.Swap(ctx, key, EncodeAnswers(process, answers), object.ETag)
		conflict, isConflict := errors.AsType[*bucket.ConflictError](err)
		if !isConflict {
			break
		}
		if object, err = conflict.Current, nil; object.ETag == "" {
			return nil
		}
	}
	if errors.Is(err, bucket.ErrNotFound) {
		return nil
	}
	return err
}

// HasFailedOwner reports whether m neither supersedes epoch of shard nor shows its owner as up.
func HasFailedOwner(m *clustermap.Map, shard record.ShardID, epoch record.Epoch) bool {
	return slices.ContainsFunc(m.Shards[shard].ListUnsuperseded(), func(config clustermap.Config) bool {
		return config.Epoch == epoch && m.GetState(config.Owner()) != clustermap.Up
	})
}

func (a StoredAnswer) holdsEntriesOfFailedOwner(m *clustermap.Map) bool {
	return slices.ContainsFunc(a.WitnessFragments, func(fragment protocol.WitnessFragment) bool {
		return fragment.End != fragment.Base && HasFailedOwner(m, a.Shard, fragment.Epoch)
	})
}

// StoredAnswers is the content of a process's object of answers.
type StoredAnswers []StoredAnswer

// LoadAnswers returns none if the object is absent. It is task code.
func LoadAnswers(ctx context.Context, client bucket.Client, process clustermap.Incarnation) (StoredAnswers, error) {
	answers, err := readAnswers(ctx, client, process)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil, nil
	}
	return answers, err
}

// HoldsEntries reports whether an answer has an entry of shard that is not after limit.
func (a StoredAnswers) HoldsEntries(shard record.ShardID, limit record.Position) bool {
	return slices.ContainsFunc(a, func(stored StoredAnswer) bool {
		return stored.Shard == shard && slices.ContainsFunc(stored.Fragments, func(fragment record.Fragment) bool {
			return len(fragment.Entries) > 0 && !fragment.First().IsAfter(limit)
		})
	})
}
