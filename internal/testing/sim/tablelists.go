package sim

import (
	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// decodeManifest takes the table list that a node has stored, even if that is damaged or deleted by now.
func (c *Cluster) decodeManifest(id record.ShardID, data []byte) (*manifest.Manifest, error) {
	return manifest.DecodeStored(id, bucket.Object{Data: data}, nil, func(key string) (bucket.Object, error) {
		for _, list := range [...][]byte{c.bucket.originals[key], c.GetObject(key), c.bucket.deleted[key]} {
			if list != nil {
				return bucket.Object{Data: list}, nil
			}
		}
		return bucket.Object{}, bucket.ErrNotFound
	})
}

// checkTableList runs when the bucket has replaced previous with next.
func (k *checker) checkTableList(request *BucketRequest, previous, next *manifest.Manifest) {
	if next.List == nil {
		return
	}
	k.Coverage[PathTableList]++
	k.Coverage.countIf(PathKeptTableList, previous.List != nil && previous.List.ID == next.List.ID)
	for _, id := range next.List.ID.ListCopies() {
		key := id.ObjectKey()
		if _, isDamaged := k.bucket.originals[key]; k.GetObject(key) == nil && !isDamaged {
			k.failf("P4", "%v stored a manifest that names the missing table list %s", request.Process, key)
		}
	}
}
