package bucketserver

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"
)

const nameLockCount = 1024

// medium holds the bytes of objects.
type medium interface {
	// writeBlob stores all of source as an uncommitted blob.
	writeBlob(source io.Reader) (blob, error)
	// close requires that no blob is in use.
	close() error
}

// blob is an immutable byte string.
type blob interface {
	// commit makes the blob an object that the next process finds, if the medium is persistent.
	commit(metadata metadata) error
	// open returns a reader that stays valid after remove.
	open() (blobReader, error)
	remove() error
}

type blobReader interface {
	// writeRange writes length bytes from offset, all within the blob.
	writeRange(destination io.Writer, offset, length int64) error
	io.Closer
}

// metadata describes one version of an object.
type metadata struct {
	// Name is "bucket/key", or "/bucket" for the empty object that represents a bucket.
	Name       string
	SizeBytes  int64
	ETag       string
	CommitTime time.Time
	// Sequence is higher than that of the version that this one replaced.
	Sequence uint64 `json:"Generation"`
	// Headers are the Content-Type and user metadata.
	Headers map[string]string `json:",omitempty"`
}

type object struct {
	metadata
	blob blob
}

// condition is the If-Match and If-None-Match of a write. The zero value always holds.
type condition struct {
	etag     string
	isCreate bool
}

// check evaluates c against the current version, which is nil if there is none.
func (c condition) check(current *object) error {
	switch {
	case c.etag != "" && current == nil:
		return errNoSuchKey
	case c.etag != "" && !matchETag(c.etag, current.ETag), c.isCreate && current != nil:
		return errPreconditionFailed
	}
	return nil
}

// matchETag reports whether the value of a conditional header selects etag. Quotes are optional.
func matchETag(headerValue, etag string) bool {
	return headerValue == "*" || strings.Trim(headerValue, `"`) == strings.Trim(etag, `"`)
}

// store is the ordered index of the objects of all buckets, over a medium.
type store struct {
	medium medium
	// nameLocks serialise the changes of one name, and are held during file system calls.
	nameLocks [nameLockCount]sync.Mutex

	indexMutex               sync.RWMutex // Never held during I/O.
	index                    btree.Map[string, *object]
	objectCount, storedBytes int64
}

func (s *store) lockName(name string) *sync.Mutex {
	lock := &s.nameLocks[xxhash.Sum64String(name)%nameLockCount]
	lock.Lock()
	return lock
}

// find returns the current version of name, or nil.
func (s *store) find(name string) *object {
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	current, _ := s.index.Get(name)
	return current
}

// replaceEntry changes the index entry of name from previous to next. Either may be nil.
func (s *store) replaceEntry(name string, previous, next *object) {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	if next != nil {
		s.index.Set(name, next)
	} else {
		s.index.Delete(name)
	}
	if strings.HasPrefix(name, bucketNamePrefix) {
		return
	}
	if previous != nil {
		s.objectCount, s.storedBytes = s.objectCount-1, s.storedBytes-previous.SizeBytes
	}
	if next != nil {
		s.objectCount, s.storedBytes = s.objectCount+1, s.storedBytes+next.SizeBytes
	}
}

func (s *store) getUsage() (objectCount, storedBytes int64) {
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	return s.objectCount, s.storedBytes
}

// commit atomically checks required and makes next the current version. It takes over next's blob,
// also when it fails.
func (s *store) commit(next *object, required condition) error {
	defer s.lockName(next.Name).Unlock()
	previous := s.find(next.Name)
	if err := required.check(previous); err != nil {
		return errors.Join(err, next.blob.remove())
	}
	next.CommitTime = time.Now().UTC()
	if previous != nil {
		next.Sequence = previous.Sequence + 1
	}
	if err := next.blob.commit(next.metadata); err != nil {
		return errors.Join(err, next.blob.remove())
	}
	s.replaceEntry(next.Name, previous, next)
	if previous != nil {
		return previous.blob.remove()
	}
	return nil
}

// restore indexes an object of an earlier process. If that process ended within commit, a name has
// two versions, and the older one is removed.
func (s *store) restore(restored *object) error {
	other := s.find(restored.Name)
	if other != nil && other.Sequence > restored.Sequence {
		return restored.blob.remove()
	}
	s.replaceEntry(restored.Name, other, restored)
	if other != nil {
		return other.blob.remove()
	}
	return nil
}

// open returns the current version of name and a reader, which the caller must close.
func (s *store) open(name string) (metadata, blobReader, error) {
	defer s.lockName(name).Unlock()
	current := s.find(name)
	if current == nil {
		return metadata{}, nil, errNoSuchKey
	}
	reader, err := current.blob.open()
	return current.metadata, reader, err
}

// delete removes name if required holds. An absent name is not an error in itself.
func (s *store) delete(name string, required condition) error {
	defer s.lockName(name).Unlock()
	current := s.find(name)
	if err := required.check(current); err != nil || current == nil {
		return err
	}
	if err := current.blob.remove(); err != nil {
		return err
	}
	s.replaceEntry(name, current, nil)
	return nil
}

func (s *store) deleteNames(_ context.Context, names []string) error {
	for _, name := range names {
		if err := s.delete(name, condition{}); err != nil {
			return err
		}
	}
	return nil
}

// listQuery selects the first Limit entries after the name After that start with Prefix. Names
// with a Delimiter after Prefix are grouped into one entry, their common prefix.
type listQuery struct {
	Prefix, After, Delimiter string
	Limit                    int
}

// listEntry is an object or, with an empty ETag, a common prefix.
type listEntry struct {
	Name, ETag string
	SizeBytes  int64
	CommitTime time.Time
}

// listNames takes O(log n) for each entry, however many names a common prefix covers.
func (s *store) listNames(_ context.Context, query listQuery) ([]listEntry, error) {
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	var entries []listEntry
	iterator := s.index.Iter()
	isValid := iterator.Seek(max(query.Prefix, query.After+"\x00"))
	for isValid && len(entries) < query.Limit && strings.HasPrefix(iterator.Key(), query.Prefix) {
		current := iterator.Value()
		segment, _, isGrouped := strings.Cut(current.Name[len(query.Prefix):], query.Delimiter)
		if !isGrouped || query.Delimiter == "" {
			entries = append(entries, listEntry{current.Name, current.ETag, current.SizeBytes, current.CommitTime})
			isValid = iterator.Next()
			continue
		}
		commonPrefix := query.Prefix + segment + query.Delimiter
		if commonPrefix > query.After {
			entries = append(entries, listEntry{Name: commonPrefix})
		}
		isValid = iterator.Seek(commonPrefix + "\xff") // Names are UTF-8, which has no byte 0xff.
	}
	return entries, nil
}
