package cache

import (
	"container/list"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/prefetch"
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
	// next continues the hash chain. It stays valid after the entry's removal, for lookups that are at it.
	next atomic.Pointer[memoryEntry]
}

// chain is the entries of one slot of the hash table.
type chain struct {
	head atomic.Pointer[memoryEntry]
	// keyBits has the bit of each entry's key, so a lookup of an absent key rarely reads an entry.
	keyBits atomic.Uint64
}

// memoryCache evicts with one CLOCK queue for each class.
type memoryCache struct {
	limitBytes int64
	// chains is a hash table of fixed size. A lookup takes no lock, so no task can delay the event loop,
	// and misses the processor's caches twice, where one in a sync.Map does so at each level of a trie.
	chains []chain
	// hasCapacity says that an entry would evict no other. It rarely changes.
	hasCapacity atomic.Bool
	_           cacheLinePadding

	// mutex serializes changes. The front of a queue is its oldest entry.
	mutex     sync.Mutex
	queues    [classCount]list.List
	usedBytes [classCount]int64
	elements  map[table.ID]map[int64]*list.Element
	// newTables has the keys that were added to elements since the last takeNewTables.
	newTables map[table.ID]bool
	// reservedBytes is the part of limitBytes that the catalog has. loanBytes come on top.
	reservedBytes, loanBytes int64
	// yieldedBytes is the last result of YieldMemory.
	yieldedBytes int64
	_            cacheLinePadding
}

func (m *memoryCache) setLimit(limitBytes int64) {
	m.elements, m.newTables = map[table.ID]map[int64]*list.Element{}, map[table.ID]bool{}
	m.limitBytes, m.chains = limitBytes, make([]chain, limitBytes/bytesPerSlot+1)
	m.publishCapacity()
}

// getEntryLimit requires the mutex.
func (m *memoryCache) getEntryLimit() int64 {
	return max(m.limitBytes-m.reservedBytes-m.yieldedBytes, 0) + m.loanBytes
}

func (m *memoryCache) setReservedBytes(sizeBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reservedBytes = sizeBytes
	m.evictToFit(0)
	m.publishCapacity()
}

// YieldMemory evicts blocks to leave up to sizeBytes unused until the next call, and returns how many. Together with
// the catalog, that leaves blocks a quarter of the memory.
func (c *Cache) YieldMemory(sizeBytes int64) (yieldedBytes int64) {
	if c == nil {
		return 0
	}
	m := &c.memory
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.yieldedBytes = min(sizeBytes, c.getCatalogLimit()-m.reservedBytes)
	m.evictToFit(0)
	m.publishCapacity()
	return m.yieldedBytes
}

// publishCapacity requires the mutex.
func (m *memoryCache) publishCapacity() {
	const reserveDivisor = 16
	limitBytes := m.getEntryLimit()
	hasCapacity := m.usedBytes[ClassData]+m.usedBytes[ClassMetadata] < limitBytes-limitBytes/reserveDivisor
	if m.hasCapacity.Load() != hasCapacity {
		m.hasCapacity.Store(hasCapacity)
	}
}

// HasFreeMemory reports whether a small entry would evict no other. The event loop may call it.
func (c *Cache) HasFreeMemory() bool { return c != nil && c.memory.hasCapacity.Load() }

func (m *memoryCache) evictToFit(sizeBytes int64) {
	for m.usedBytes[ClassData]+m.usedBytes[ClassMetadata]+sizeBytes > m.getEntryLimit() {
		m.advanceClock()
	}
}

func (c *Cache) findEntry(key Key) *memoryEntry {
	if c == nil {
		return nil
	}
	chain, bit := c.memory.getChain(key)
	if chain.keyBits.Load()&bit == 0 {
		return nil
	}
	_, entry := chain.findLink(key)
	return entry
}

// getChain also returns the bit of key in chain.keyBits.
func (m *memoryCache) getChain(key Key) (_ *chain, bit uint64) {
	hash := (hashTableID(key.Table) + uint64(key.Offset)) * oddMultiplier
	return &m.chains[selectSlot(hash, len(m.chains))], 1 << (hash >> 26 % 64)
}

// Prefetch precedes a Get, whose first miss of the processor's caches then overlaps with other work.
func (c *Cache) Prefetch(key Key) {
	chain, _ := c.memory.getChain(key)
	prefetch.Load(chain)
}

// PrefetchEntry may follow Prefetch, and does the same for the second miss.
func (c *Cache) PrefetchEntry(key Key) {
	chain, bit := c.memory.getChain(key)
	if entry := chain.head.Load(); entry != nil && chain.keyBits.Load()&bit != 0 {
		prefetch.Load(entry)
	}
}

// findLink returns the entry of key and the pointer to it, or nil and the end of the chain.
func (c *chain) findLink(key Key) (*atomic.Pointer[memoryEntry], *memoryEntry) {
	link := &c.head
	for {
		entry := link.Load()
		if entry == nil || entry.key == key {
			return link, entry
		}
		link = &entry.next
	}
}

// Get returns a value from memory, or nil. The event loop may call it.
func (c *Cache) Get(key Key) any {
	entry := c.findEntry(key)
	if entry == nil {
		return nil
	}
	if !entry.isReferenced.Load() {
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

// GetShardKey returns the key of a value that derives from several tables of a shard. All such values leave with any
// of those tables, so an erasure removes them too.
func GetShardKey(shard record.ShardID, hash uint64) Key {
	return Key{Table: getShardTableID(shard), Offset: int64(hash)}
}

// getShardTableID returns an ID that no table has.
func getShardTableID(shard record.ShardID) table.ID { return table.ID{Shard: shard} }

// TryReplace is TryPut for data whose key may have an outdated value.
func (c *Cache) TryReplace(key Key, value any, sizeBytes int64) {
	if c != nil && c.memory.mutex.TryLock() {
		defer c.memory.mutex.Unlock()
		if outdated := c.memory.elements[key.Table][key.Offset]; outdated != nil {
			c.memory.remove(outdated)
		}
		c.memory.put(key, ClassData, value, sizeBytes)
	}
}

func (m *memoryCache) put(key Key, class Class, value any, sizeBytes int64) {
	sizeBytes += memoryEntryOverheadBytes
	if sizeBytes > m.getEntryLimit()/4 {
		return
	}
	entry := &memoryEntry{key: key, class: class, value: value, sizeBytes: sizeBytes}
	chain, bit := m.getChain(key)
	link, present := chain.findLink(key)
	if present != nil {
		return
	}
	link.Store(entry)
	chain.keyBits.Or(bit)
	m.evictToFit(sizeBytes)
	if m.elements[key.Table] == nil {
		m.elements[key.Table] = map[int64]*list.Element{}
		if key.Table != getShardTableID(key.Table.Shard) {
			m.newTables[key.Table] = true
		}
	}
	m.elements[key.Table][key.Offset] = m.queues[class].PushBack(entry)
	m.usedBytes[class] += sizeBytes
	m.publishCapacity()
}

// GetDataCapacity returns the bytes of memory that metadata leaves for ClassData.
func (c *Cache) GetDataCapacity() int64 {
	if c == nil {
		return 0
	}
	c.memory.mutex.Lock()
	defer c.memory.mutex.Unlock()
	return c.memory.getEntryLimit() - c.memory.usedBytes[ClassMetadata]
}

func (m *memoryCache) advanceClock() {
	queue := &m.queues[ClassData]
	if queue.Len() == 0 || m.usedBytes[ClassMetadata] > m.getEntryLimit()/4*3 {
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
	chain, _ := m.getChain(entry.key)
	link, _ := chain.findLink(entry.key)
	link.Store(entry.next.Load())
	var keyBits uint64
	for other := chain.head.Load(); other != nil; other = other.next.Load() {
		_, bit := m.getChain(other.key)
		keyBits |= bit
	}
	chain.keyBits.Store(keyBits)
	m.queues[entry.class].Remove(element)
	m.usedBytes[entry.class] -= entry.sizeBytes
	delete(m.elements[entry.key.Table], entry.key.Offset)
	if len(m.elements[entry.key.Table]) == 0 {
		delete(m.elements, entry.key.Table)
		delete(m.newTables, entry.key.Table)
	}
}

// takeNewTables returns, in any order, the tables that have gained their first entry since the last call.
func (m *memoryCache) takeNewTables() []table.ID {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	ids := slices.Collect(maps.Keys(m.newTables))
	clear(m.newTables)
	return ids
}

// removeTables holds the mutex for one table at a time.
func (m *memoryCache) removeTables(ids []table.ID) {
	for _, id := range ids {
		m.mutex.Lock()
		for _, removed := range [...]table.ID{id, getShardTableID(id.Shard)} {
			for _, element := range m.elements[removed] {
				m.remove(element)
			}
		}
		m.publishCapacity()
		m.mutex.Unlock()
	}
}
