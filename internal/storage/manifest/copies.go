package manifest

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
)

// GetShardPrefix returns the prefix of the keys of a shard's manifest, its copies and its tables.
func GetShardPrefix(shard record.ShardID) string { return fmt.Sprintf("shards/%d/", shard) }

// GetCopyKey returns the key under which an owner saves m if the stored manifest is damaged.
func (m *Manifest) GetCopyKey() string {
	return fmt.Sprintf("%s.%d-%d", GetObjectKey(m.Shard), m.Epoch, m.Sequence)
}

// FindCopies returns the keys of the copies among objects whose versions precede m, and whether there are others. Once
// m has been stored, no repair can use an earlier version, so deleting those is safe at any later time.
func (m *Manifest) FindCopies(objects []bucket.ObjectInfo) (obsoleteKeys []string, hasOthers bool) {
	prefix := GetObjectKey(m.Shard) + "."
	for _, object := range objects {
		version, hasPrefix := strings.CutPrefix(object.Key, prefix)
		if !hasPrefix {
			continue
		}
		copied := Manifest{Shard: m.Shard}
		_, err := fmt.Sscanf(version, "%d-%d", &copied.Epoch, &copied.Sequence)
		switch {
		case err != nil || copied.GetCopyKey() != object.Key:
		case cmp.Or(cmp.Compare(copied.Epoch, m.Epoch), cmp.Compare(copied.Sequence, m.Sequence)) < 0:
			obsoleteKeys = append(obsoleteKeys, object.Key)
		default:
			hasOthers = true
		}
	}
	return obsoleteKeys, hasOthers
}
