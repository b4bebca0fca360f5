package aged

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

// recordCache is a direct-mapped cache of expected records. The pages of busy accounts repeat few records, and
// generating a value costs many times as much as comparing it.
type recordCache [1024]cachedRecord

// cachedRecord is empty if keyText is, and has no revision if revisionText is.
type cachedRecord struct {
	observation
	collection                   dataset.Collection
	keyText, value, revisionText []byte
}

// recordCaches has about one cache for each processor.
var recordCaches = sync.Pool{New: func() any { return new(recordCache) }}

// parseRecord requires that found has a key of c, and exactly the value of that key.
func (cache *recordCache) parseRecord(c *dataset.Collection, found *client.Record) (observation, error) {
	cached := &cache[0] // Other accounts repeat too few records, and would evict those of the hot ones.
	if c.AccountIndex < hotAccountCount {
		cached = &cache[xxhash.Sum64String(found.Key)%uint64(len(cache))]
	}
	isHit := found.Key != "" && found.Key == string(cached.keyText) && cached.collection == *c
	if !isHit {
		key, isValid := c.ParseKey(found.Key)
		if !isValid {
			return observation{}, fmt.Errorf("the key %q is malformed", found.Key)
		}
		cached.key, cached.collection = key, *c
		cached.keyText, cached.value = append(cached.keyText[:0], found.Key...), c.AppendValue(cached.value[:0], key)
	}
	if !bytes.Equal(found.Value, cached.value) {
		return observation{}, fmt.Errorf("the record %s has the wrong value %q", found.Key, found.Value)
	}
	if found.Revision == "" || string(found.Revision) != string(cached.revisionText) {
		revision, err := record.ParsePosition(string(found.Revision))
		if err != nil {
			return observation{}, err
		}
		cached.revision, cached.revisionText = revision, append(cached.revisionText[:0], found.Revision...)
	}
	return cached.observation, nil
}
