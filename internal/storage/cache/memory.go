package cache

import (
	"container/list"
	"sync"
)

// memoryEntryOverheadBytes covers the entry, its list element, its map slot and the value's header.
const memoryEntryOverheadBytes = 256

type memoryEntry struct {
	key       Key
	class     Class
	value     any
	sizeBytes int64
	// isReferenced gives the entry a second chance, so a hit moves no list element.
	isReferenced bool
}

// memoryCache evicts with one CLOCK queue for each class.
type memoryCache struct {
	limitBytes int64

	mutex               sync.Mutex
	elements            map[Key]*list.Element
	queues              [classCount]list.List
	usedBytes           [classCount]int64
	hitCount, missCount int64
}

func newMemoryCache(limitBytes int64) *memoryCache {
	return &memoryCache{limitBytes: limitBytes, elements: map[Key]*list.Element{}}
}

func getEntry(element *list.Element) *memoryEntry {
	entry, _ := element.Value.(*memoryEntry)
	return entry
}

func (m *memoryCache) get(key Key) any {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	element := m.elements[key]
	if element == nil {
		m.missCount++
		return nil
	}
	m.hitCount++
	entry := getEntry(element)
	entry.isReferenced = true
	return entry.value
}

func (m *memoryCache) put(key Key, class Class, value any, sizeBytes int64) {
	entry := &memoryEntry{key: key, class: class, value: value, sizeBytes: sizeBytes + memoryEntryOverheadBytes}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.elements[key] != nil || entry.sizeBytes > m.limitBytes/4 {
		return
	}
	for m.usedBytes[ClassData]+m.usedBytes[ClassMetadata]+entry.sizeBytes > m.limitBytes {
		queue := &m.queues[selectVictimClass(&m.usedBytes, m.limitBytes)]
		if oldest := queue.Front(); getEntry(oldest).isReferenced {
			getEntry(oldest).isReferenced = false
			queue.MoveToBack(oldest)
		} else {
			m.removeElement(oldest)
		}
	}
	m.elements[key] = m.queues[class].PushBack(entry)
	m.usedBytes[class] += entry.sizeBytes
}

func (m *memoryCache) removeElement(element *list.Element) {
	entry := getEntry(element)
	m.queues[entry.class].Remove(element)
	m.usedBytes[entry.class] -= entry.sizeBytes
	delete(m.elements, entry.key)
}

func (m *memoryCache) remove(key Key) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if element := m.elements[key]; element != nil {
		m.removeElement(element)
	}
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
