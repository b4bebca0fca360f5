package cache

import (
	"hash/maphash"
	"math/bits"
	"sync"

	"github.com/wuhollow/qshard/internal/prefetch"
)

// memoryEntryOverheadBytes covers the entry and the value's header.
const memoryEntryOverheadBytes = 256

// bytesPerBucket of the limit get at least one bucket, so the table never has to grow under the mutex.
const bytesPerBucket = 4 << 10

var hashSeed = maphash.MakeSeed()

// memoryEntry is in one bucket's chain and in one queue. A lookup reads only its first cache line.
type memoryEntry struct {
	key          Key
	value        any
	nextInBucket *memoryEntry
	// isReferenced gives the entry a second chance, so a hit moves nothing.
	isReferenced bool
	class        Class

	sizeBytes      int64
	previous, next *memoryEntry
}

// memoryCache evicts with one CLOCK queue for each class. It has its own hash table, because a
// lookup in that takes two cache misses, and peek can overlap those of several keys.
type memoryCache struct {
	limitBytes int64

	mutex sync.Mutex
	// buckets has a power-of-two length.
	buckets []*memoryEntry
	// queues are the sentinels of circular lists, whose oldest entry is next.
	queues              [classCount]memoryEntry
	usedBytes           [classCount]int64
	hitCount, missCount int64
}

func newMemoryCache(limitBytes int64) *memoryCache {
	m := &memoryCache{limitBytes: limitBytes, buckets: make([]*memoryEntry, 1<<bits.Len64(uint64(limitBytes/bytesPerBucket)))}
	for class := range m.queues {
		sentinel := &m.queues[class]
		sentinel.previous, sentinel.next = sentinel, sentinel
	}
	return m
}

func (m *memoryCache) getBucket(key Key) **memoryEntry {
	return &m.buckets[maphash.Comparable(hashSeed, key)&uint64(len(m.buckets)-1)]
}

// findLink returns the pointer to the entry of key in the chain at link, or the nil that ends it.
func findLink(link **memoryEntry, key Key) **memoryEntry {
	for *link != nil && (*link).key != key {
		link = &(*link).nextInBucket
	}
	return link
}

func (m *memoryCache) get(key Key) any {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	entry := *findLink(m.getBucket(key), key)
	if entry == nil {
		m.missCount++
		return nil
	}
	m.hitCount++
	entry.isReferenced = true
	return entry.value
}

func (m *memoryCache) peek(keys []Key) (values [MaxPeekCount]any) {
	var buckets [MaxPeekCount]**memoryEntry
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, key := range keys {
		buckets[index] = m.getBucket(key)
		prefetch.Load(buckets[index])
	}
	for _, bucket := range buckets[:len(keys)] {
		if first := *bucket; first != nil {
			prefetch.Load(&first.key)
		}
	}
	for index, key := range keys {
		if entry := *findLink(buckets[index], key); entry != nil {
			values[index] = entry.value
		}
	}
	return values
}

func (m *memoryCache) put(key Key, class Class, value any, sizeBytes int64) {
	entry := &memoryEntry{key: key, class: class, value: value, sizeBytes: sizeBytes + memoryEntryOverheadBytes}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if *findLink(m.getBucket(key), key) != nil || entry.sizeBytes > m.limitBytes/4 {
		return
	}
	for m.usedBytes[ClassData]+m.usedBytes[ClassMetadata]+entry.sizeBytes > m.limitBytes {
		if oldest := m.queues[selectVictimClass(&m.usedBytes, m.limitBytes)].next; oldest.isReferenced {
			oldest.isReferenced = false
			oldest.dequeue()
			m.enqueue(oldest)
		} else {
			m.removeKey(oldest.key)
		}
	}
	bucket := m.getBucket(key)
	entry.nextInBucket, *bucket = *bucket, entry
	m.enqueue(entry)
	m.usedBytes[class] += entry.sizeBytes
}

func (m *memoryCache) enqueue(entry *memoryEntry) {
	sentinel := &m.queues[entry.class]
	entry.previous, entry.next = sentinel.previous, sentinel
	sentinel.previous.next, sentinel.previous = entry, entry
}

func (e *memoryEntry) dequeue() { e.previous.next, e.next.previous = e.next, e.previous }

// removeKey requires the mutex.
func (m *memoryCache) removeKey(key Key) {
	link := findLink(m.getBucket(key), key)
	if entry := *link; entry != nil {
		*link = entry.nextInBucket
		entry.dequeue()
		m.usedBytes[entry.class] -= entry.sizeBytes
	}
}

func (m *memoryCache) remove(key Key) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.removeKey(key)
}

func (m *memoryCache) hasMetadataRoom(sizeBytes int64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.usedBytes[ClassMetadata]+sizeBytes <= getMetadataLimit(m.limitBytes)
}

func (m *memoryCache) getCounts() (hitCount, missCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.hitCount, m.missCount
}
