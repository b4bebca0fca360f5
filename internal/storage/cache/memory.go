package cache

import (
	"container/list"
	"sync"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/storage/table"
)

// Class is the priority of an entry in memory. Metadata may fill three quarters of the limit.
type Class uint8

// The classes.
const (
	ClassData Class = iota
	ClassMetadata
	classCount
)

// memoryEntryOverheadBytes covers the entry, its map slots and the value's header.
const memoryEntryOverheadBytes = 400

type memoryEntry struct {
	value any
	// isReferenced gives the entry a second chance, so a hit moves nothing.
	isReferenced atomic.Bool
	class        Class
	key          Key
	sizeBytes    int64
}

// memoryCache evicts with one CLOCK queue for each class.
type memoryCache struct {
	limitBytes int64
	// entries maps a Key to its *memoryEntry. A load from it takes no lock, so no task can delay
	// the event loop.
	entries             sync.Map
	hitCount, missCount atomic.Int64

	// mutex serializes changes. The front of a queue is its oldest entry.
	mutex     sync.Mutex
	queues    [classCount]list.List
	usedBytes [classCount]int64
	elements  map[table.ID]map[int64]*list.Element
}

func (c *Cache) findEntry(key Key) *memoryEntry {
	if c == nil {
		return nil
	}
	found, _ := c.memory.entries.Load(key)
	entry, _ := found.(*memoryEntry)
	return entry
}

// Get returns a value from memory, or nil. The event loop may call it.
func (c *Cache) Get(key Key) any {
	entry := c.findEntry(key)
	if entry == nil {
		if c != nil {
			c.memory.missCount.Add(1)
		}
		return nil
	}
	if c.memory.hitCount.Add(1); !entry.isReferenced.Load() {
		entry.isReferenced.Store(true)
	}
	return entry.value
}

// Peek is Get for a value that is used once: it does not delay its eviction.
func (c *Cache) Peek(key Key) any {
	if entry := c.findEntry(key); entry != nil {
		return entry.value
	}
	return nil
}

// Put stores an immutable value in memory.
func (c *Cache) Put(key Key, class Class, value any, sizeBytes int64) {
	if c != nil {
		c.memory.mutex.Lock()
		defer c.memory.mutex.Unlock()
		c.memory.put(key, class, value, sizeBytes)
	}
}

// TryPut is Put, unless that would wait for a lock. The event loop may call it.
func (c *Cache) TryPut(key Key, class Class, value any, sizeBytes int64) {
	if c != nil && c.memory.mutex.TryLock() {
		defer c.memory.mutex.Unlock()
		c.memory.put(key, class, value, sizeBytes)
	}
}

func (m *memoryCache) put(key Key, class Class, value any, sizeBytes int64) {
	sizeBytes += memoryEntryOverheadBytes
	if sizeBytes > m.limitBytes/4 {
		return
	}
	entry := &memoryEntry{key: key, class: class, value: value, sizeBytes: sizeBytes}
	if _, isPresent := m.entries.LoadOrStore(key, entry); isPresent {
		return
	}
	for m.usedBytes[ClassData]+m.usedBytes[ClassMetadata]+sizeBytes > m.limitBytes {
		m.advanceClock()
	}
	if m.elements == nil {
		m.elements = map[table.ID]map[int64]*list.Element{}
	}
	if m.elements[key.Table] == nil {
		m.elements[key.Table] = map[int64]*list.Element{}
	}
	m.elements[key.Table][key.Offset] = m.queues[class].PushBack(entry)
	m.usedBytes[class] += sizeBytes
}

// GetDataCapacity returns the bytes of memory that metadata leaves for ClassData.
func (c *Cache) GetDataCapacity() int64 {
	if c == nil {
		return 0
	}
	c.memory.mutex.Lock()
	defer c.memory.mutex.Unlock()
	return c.memory.limitBytes - c.memory.usedBytes[ClassMetadata]
}

func (m *memoryCache) advanceClock() {
	queue := &m.queues[ClassData]
	if queue.Len() == 0 || m.usedBytes[ClassMetadata] > m.limitBytes/4*3 {
		queue = &m.queues[ClassMetadata]
	}
	if oldest := queue.Front(); oldest.Value.(*memoryEntry).isReferenced.Swap(false) {
		queue.MoveToBack(oldest)
	} else {
		m.remove(oldest)
	}
}

func (m *memoryCache) remove(element *list.Element) {
	entry := element.Value.(*memoryEntry)
	m.entries.Delete(entry.key)
	m.queues[entry.class].Remove(element)
	m.usedBytes[entry.class] -= entry.sizeBytes
	if delete(m.elements[entry.key.Table], entry.key.Offset); len(m.elements[entry.key.Table]) == 0 {
		delete(m.elements, entry.key.Table)
	}
}

// retainTables removes the entries of all other tables.
func (m *memoryCache) retainTables(isRetained func(table.ID) bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id, elements := range m.elements {
		if !isRetained(id) {
			for _, element := range elements {
				m.remove(element)
			}
		}
	}
}
