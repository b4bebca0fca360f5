package sim

import (
	"reflect"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	memoryCheckInterval = 2 * time.Second
	// unflushedBufferCount counts the buffers of unflushed entries: an owner's, two of followers, and a witness's.
	unflushedBufferCount = 4
)

// entryCounter adds up the distinct log entries that are reachable from a value. It depends on no
// accounting of the node's own, but cannot see into closures or the stacks of tasks.
type entryCounter struct {
	visited   map[reference]bool
	sizeBytes int64
}

type reference struct {
	address   uintptr
	valueType reflect.Type
}

func (e *entryCounter) markVisited(value reflect.Value) (isNew bool) {
	key := reference{value.Pointer(), value.Type()}
	isNew, e.visited[key] = !e.visited[key], true
	return isNew
}

func (e *entryCounter) visitValue(value reflect.Value) {
	switch value.Kind() {
	case reflect.Pointer:
		// A Builder holds no entries, and once it is released a concurrent seed may be using it.
		if !value.IsNil() && value.Type() != reflect.TypeFor[*table.Builder]() && e.markVisited(value) {
			e.visitValue(value.Elem())
		}
	case reflect.Interface:
		e.visitValue(value.Elem())
	case reflect.Struct:
		if value.Type().PkgPath() != reflect.TypeFor[Cluster]().PkgPath() {
			for index := range value.NumField() {
				e.visitValue(value.Field(index))
			}
		}
	case reflect.Map:
		for iterator := value.MapRange(); iterator.Next(); {
			e.visitValue(iterator.Value())
		}
	case reflect.Slice, reflect.Array:
		if value.Type() == reflect.TypeFor[record.Entry]() && e.markVisited(value) {
			e.sizeBytes += int64(value.Len())
		}
		if isScalar := value.Type().Elem().Kind() < reflect.Array; !isScalar {
			for index := range value.Len() {
				e.visitValue(value.Index(index))
			}
		}
	default:
	}
}

// WatchMemory checks at each interval that the log entries of every process fit its limits.
func (c *Cluster) WatchMemory(interval time.Duration) {
	limits := &c.Settings.Limits
	limitBytes := c.Settings.Storage.MemtableLimitBytes +
		limits.FollowerLogBytes + unflushedBufferCount*limits.BufferBytes
	for _, p := range c.processes {
		// No process can exceed its limits before all shards together have that much.
		if p.Core == nil || p.isEnded || c.checker.entryBytes <= limitBytes {
			continue
		}
		counter := entryCounter{visited: map[reference]bool{}}
		counter.visitValue(reflect.ValueOf(p.Core))
		if counter.sizeBytes > limitBytes {
			c.failf("memory", "%v holds %d bytes of log entries, but its limits add up to %d",
				p, counter.sizeBytes, limitBytes)
		}
		c.Coverage.countIf(PathMemoryPressure, counter.sizeBytes > c.Settings.Storage.MemtableLimitBytes/3)
	}
	c.After(interval, func() { c.WatchMemory(interval) })
}
