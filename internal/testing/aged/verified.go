package aged

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"sync/atomic"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

// verifiedRecords is a direct-mapped set of the 64-bit hashes of records whose key and value were right. Generating a
// value costs ten times as much as hashing it, and pages repeat their records. It is safe for concurrent use.
type verifiedRecords struct {
	seed   maphash.Seed
	hashes []atomic.Uint64
}

// newVerifiedRecords has space for several times the first pages of all accounts.
func newVerifiedRecords(accountCount int) *verifiedRecords {
	const slotsPerAccount, maxSlotCount = 512, 1 << 24
	return &verifiedRecords{maphash.MakeSeed(), make([]atomic.Uint64, min(accountCount*slotsPerAccount, maxSlotCount))}
}

func (v *verifiedRecords) getSlot(hash uint64) *atomic.Uint64 {
	return &v.hashes[hash>>32*uint64(len(v.hashes))>>32]
}

// check requires that each record has a key of c, and exactly the value of that key.
func (v *verifiedRecords) check(c *dataset.Collection, records []client.Record) error {
	// All hashes precede the first comparison, so that the cache misses of their slots overlap.
	hashes := make([]uint64, 0, maxPageLimit)
	for index := range records {
		hash := maphash.Comparable(v.seed, [...]uint64{
			uint64(c.GetID()), maphash.String(v.seed, records[index].Key), maphash.Bytes(v.seed, records[index].Value),
		})
		hashes = append(hashes, hash)
	}
	for index, hash := range hashes {
		if slot := v.getSlot(hash); slot.Load() != hash {
			if err := checkRecord(c, &records[index]); err != nil {
				return err
			}
			slot.Store(hash)
		}
	}
	return nil
}

func checkRecord(c *dataset.Collection, found *client.Record) error {
	key, isValid := c.ParseKey(found.Key)
	if !isValid {
		return fmt.Errorf("the key %q is malformed", found.Key)
	}
	if !bytes.Equal(found.Value, c.AppendValue(make([]byte, 0, maxValueBytes), key)) {
		return fmt.Errorf("the record %s has the wrong value %q", found.Key, found.Value)
	}
	return nil
}
