package aged

import (
	"math/rand/v2"

	"github.com/wuhollow/qshard/internal/testing/dataset"
)

// requestKind is also the name of its latencies in the output.
type requestKind string

const (
	// kindPut writes a new key, and kindCreate does so on the condition that it is absent.
	kindPut    requestKind = "puts"
	kindCreate requestKind = "creates"
	// kindDelete deletes a record of any age on the condition that it has its revision.
	kindDelete requestKind = "deletes"
	// kindList reads a collection from its highest key down, and kindNextPage continues that.
	kindList     requestKind = "lists"
	kindNextPage requestKind = "next pages"
	// kindRecentGet reads one of the recentCount highest keys of a collection.
	kindRecentGet requestKind = "recent gets"
	// kindOldGet reads any of the account's aged records.
	kindOldGet    requestKind = "old gets"
	kindAbsentGet requestKind = "absent gets"
	// kindHistoryList and kindHistoryGet read at a record that is drawn from the whole data set.
	kindHistoryList requestKind = "history lists"
	kindHistoryGet  requestKind = "history gets"
	// kindHotPage reads the highest likes of one popular account, about 10 KB.
	kindHotPage requestKind = "hot pages"
)

const (
	defaultReadsPerWrite = 2
	recentCount          = 10
	hotPageLimit         = 50
	// maxPageLimit and maxValueBytes only size buffers.
	maxPageLimit, maxValueBytes = 100, 1024
)

func (k requestKind) isWrite() bool { return k == kindPut || k.isConditional() }

func (k requestKind) isConditional() bool { return k == kindCreate || k == kindDelete }

func (k requestKind) isRecentRead() bool {
	return k == kindList || k == kindNextPage || k == kindRecentGet || k == kindAbsentGet
}

// hasOwnAccountChoice reports whether the account is drawn from all parts, regardless of the traffic's skew.
func (k requestKind) hasOwnAccountChoice() bool {
	return k == kindHistoryList || k == kindHistoryGet || k == kindHotPage
}

// distribution has a weight for each value.
type distribution[T any] []struct {
	value  T
	weight float64
}

func (d distribution[T]) sumWeights() (sum float64) {
	for _, choice := range d {
		sum += choice.weight
	}
	return sum
}

// scaleWeights returns a copy without the values whose factor is 0.
func (d distribution[T]) scaleWeights(getFactor func(T) float64) (scaled distribution[T]) {
	for _, choice := range d {
		if factor := getFactor(choice.value); factor > 0 {
			choice.weight *= factor
			scaled = append(scaled, choice)
		}
	}
	return scaled
}

func (d distribution[T]) draw(random *rand.Rand) T {
	rest := random.Float64() * d.sumWeights()
	for _, choice := range d[1:] {
		rest -= choice.weight
		if rest < 0 {
			return choice.value
		}
	}
	return d[0].value
}

// mix describes the requests of a load.
type mix struct {
	// kinds has the mean number of each request for one unit of the rate.
	kinds      distribution[requestKind]
	pageLimits distribution[int]
	// nextPageRatio of the lists go on to a second page, if there is one.
	nextPageRatio                      float64
	listCollections, recentCollections distribution[dataset.Kind]
}

// newSocialMix returns an application's traffic. Half of its reads are lists, 40% gets of which a tenth are of old
// records, and 10% ask for an absent follow or like. Second pages come on top.
func newSocialMix(readsPerWrite float64) mix {
	return mix{
		kinds: distribution[requestKind]{
			{kindCreate, 0.96}, {kindDelete, 0.04}, {kindList, 0.5 * readsPerWrite},
			{kindRecentGet, 0.36 * readsPerWrite}, {kindOldGet, 0.04 * readsPerWrite},
			{kindAbsentGet, 0.1 * readsPerWrite},
		},
		pageLimits:        distribution[int]{{10, 20}, {30, 40}, {50, 30}, {100, 10}},
		nextPageRatio:     0.1,
		listCollections:   distribution[dataset.Kind]{{dataset.Posts, 2}, {dataset.Likes, 1}, {dataset.Follows, 1}},
		recentCollections: distribution[dataset.Kind]{{dataset.Posts, 1}},
	}
}

// newNewestMix stays within the 10 highest keys of each collection, except for 0.3% of its reads.
func newNewestMix(readsPerWrite float64) mix {
	return newShortPageMix(distribution[requestKind]{
		{kindPut, 1}, {kindList, 0.4985 * readsPerWrite}, {kindRecentGet, 0.4985 * readsPerWrite},
		{kindHistoryList, 0.0015 * readsPerWrite}, {kindHistoryGet, 0.0015 * readsPerWrite},
	})
}

var mixes = map[string]func(readsPerWrite float64) mix{"social": newSocialMix, "newest": newNewestMix}

func newShortPageMix(kinds distribution[requestKind]) mix {
	collections := distribution[dataset.Kind]{{dataset.Likes, 3}, {dataset.Follows, 2}, {dataset.Posts, 1}}
	return mix{
		kinds: kinds, pageLimits: distribution[int]{{recentCount, 1}},
		listCollections: collections, recentCollections: collections,
	}
}
