// Package memstore is a bucket.Store in memory, for unit tests. It has no latency, no faults and no
// goroutines, and it ignores contexts, so it also runs inside deterministic simulations.
package memstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"sync"

	"github.com/tidwall/btree"

	"github.com/wuhollow/qshard/internal/bucket"
)

// Store implements bucket.Store. It is safe for concurrent use.
type Store struct {
	mutex   sync.Mutex
	objects btree.Map[string, bucket.Object] // Data is immutable and never handed out.
}

var _ bucket.Store = (*Store)(nil)

// New returns an empty Store.
func New() *Store { return &Store{} }

// Get implements bucket.Store.
func (s *Store) Get(_ context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	s.mutex.Lock()
	object, exists := s.objects.Get(key)
	s.mutex.Unlock()
	if !exists {
		return bucket.Object{}, bucket.ErrNotFound
	}
	data := object.Data[min(byteRange.Offset, int64(len(object.Data))):]
	if byteRange != (bucket.Range{}) {
		data = data[:min(byteRange.Length, int64(len(data)))]
	}
	return bucket.Object{Data: bytes.Clone(data), ETag: object.ETag}, nil
}

// Put implements bucket.Store. As in S3, equal data has an equal ETag.
func (s *Store) Put(_ context.Context, key string, data []byte, expectedETag string) (string, error) {
	digest := sha256.Sum256(data)
	object := bucket.Object{Data: bytes.Clone(data), ETag: fmt.Sprintf(`"%x"`, digest[:16])}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current, _ := s.objects.Get(key); current.ETag != expectedETag {
		return "", bucket.ErrPreconditionFailed
	}
	s.objects.Set(key, object)
	return object.ETag, nil
}

// List implements bucket.Store.
func (s *Store) List(_ context.Context, prefix string) ([]bucket.ObjectInfo, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var infos []bucket.ObjectInfo
	s.objects.Ascend(prefix, func(key string, object bucket.Object) bool {
		if !strings.HasPrefix(key, prefix) {
			return false
		}
		infos = append(infos, bucket.ObjectInfo{Key: key, SizeBytes: int64(len(object.Data)), ETag: object.ETag})
		return true
	})
	return infos, nil
}

// Delete implements bucket.Store.
func (s *Store) Delete(_ context.Context, keys []string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys {
		s.objects.Delete(key)
	}
	return nil
}
