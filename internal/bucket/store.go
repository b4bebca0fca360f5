// Package bucket defines the object store that holds all long-term state, and resolves the
// ambiguous outcomes of its conditional writes. It performs no I/O of its own.
package bucket

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

var (
	// ErrNotFound reports that a GET found no object.
	ErrNotFound = errors.New("object not found")
	// ErrPreconditionFailed reports that the condition of a PUT did not hold. The object may still
	// be the caller's own, written by an earlier or hedged attempt.
	ErrPreconditionFailed = errors.New("precondition failed")
	// ErrOverloaded reports that a request with a Requester would wait too long for the rate limit or for a
	// connection. Client does not retry it.
	ErrOverloaded = errors.New("too many reads wait for the bucket")
	// ErrQueued reports that any other request has waited too long for the rate limit or for a connection.
	ErrQueued = errors.New("the request was queued or throttled")
)

// UnmatchedETag is well formed, and is the ETag of no object. A PUT that expects it is a probe that stores nothing.
const UnmatchedETag = `"00000000000000000000000000000000"`

// IsQueueTimeout reports whether a request failed only because others took its turn.
func IsQueueTimeout(err error) bool {
	return errors.Is(err, ErrOverloaded) || errors.Is(err, ErrQueued)
}

// Range selects bytes of an object. The zero Range is the whole object. A range that extends
// beyond the object's end is cut there, and is empty if it also starts there or later.
type Range struct{ Offset, Length int64 }

// Object is the result of a GET. The caller owns Data.
type Object struct {
	Data []byte
	ETag string
}

// ObjectInfo is one result of a LIST.
type ObjectInfo struct {
	Key       string
	SizeBytes int64
	// ETag is as Put and Get return it, or empty if the store lists none.
	ETag string
}

// Store is an object store, with keys relative to the cluster's prefix. Every call returns within
// a bounded time. Any error but the first two above is transient and leaves the outcome unknown: a
// failed PUT or DELETE may have been applied, or may be applied later.
type Store interface {
	Get(ctx context.Context, key string, byteRange Range) (Object, error)
	// Put stores data if the object's ETag is expectedETag or, for an empty expectedETag, if no
	// object exists. There is no unconditional write. Put does not read data after it returns.
	Put(ctx context.Context, key string, data []byte, expectedETag string) (etag string, err error)
	// List returns all objects under prefix in key order. It is not a snapshot.
	List(ctx context.Context, prefix string) ([]ObjectInfo, error)
	// Delete removes any number of objects. An absent key is not an error.
	Delete(ctx context.Context, keys []string) error
}

// Priority orders a node's requests when the bucket limits them. Lower values go first.
type Priority uint8

// The priorities, from the most urgent.
const (
	PriorityMap Priority = iota
	PriorityFlush
	PriorityRecovery
	PriorityRead
	PriorityCheckpoint
	PriorityCompaction
	// PriorityBackground covers cache warming and garbage collection.
	PriorityBackground
	PriorityCount
)

type priorityKey struct{}

// WithPriority returns a context whose requests have the given priority.
func WithPriority(ctx context.Context, priority Priority) context.Context {
	return context.WithValue(ctx, priorityKey{}, priority)
}

// GetPriority returns the priority of ctx, by default PriorityRead.
func GetPriority(ctx context.Context) Priority {
	if priority, ok := ctx.Value(priorityKey{}).(Priority); ok {
		return priority
	}
	return PriorityRead
}

// RequesterTimeout is how long a request with a Requester may be queued or throttled.
const RequesterTimeout = time.Second

// Requester is a client's call that needs GETs. While the bucket limits those, accounts take turns, and the
// calls of one that asks for more than its share fail with ErrOverloaded.
type Requester struct {
	AccountHash uint64
	// IsAccepted is set by the Store at the call's first GET. Refusing a later one would waste the others.
	IsAccepted atomic.Bool
}

type requesterKey struct{}

// WithRequester returns a context whose requests belong to a new Requester.
func WithRequester(ctx context.Context, accountHash uint64) context.Context {
	return context.WithValue(ctx, requesterKey{}, &Requester{AccountHash: accountHash})
}

// GetRequester returns the Requester of ctx, or nil.
func GetRequester(ctx context.Context) *Requester {
	requester, _ := ctx.Value(requesterKey{}).(*Requester)
	return requester
}

// UploadMonitor tells the caller of a PUT early that the link is too slow for its body.
type UploadMonitor struct {
	MaxDuration time.Duration
	// IsLate is set by a Store that is still sending the first half of the body after half of MaxDuration.
	IsLate atomic.Bool
}

type uploadMonitorKey struct{}

// WithUploadMonitor returns a context whose PUTs report to monitor.
func WithUploadMonitor(ctx context.Context, monitor *UploadMonitor) context.Context {
	return context.WithValue(ctx, uploadMonitorKey{}, monitor)
}

// GetUploadMonitor returns the UploadMonitor of ctx, or nil.
func GetUploadMonitor(ctx context.Context) *UploadMonitor {
	monitor, _ := ctx.Value(uploadMonitorKey{}).(*UploadMonitor)
	return monitor
}

type allocatorKey struct{}

// WithAllocator returns a context whose GETs may read into the buffers that allocate returns.
func WithAllocator(ctx context.Context, allocate func(sizeBytes int) []byte) context.Context {
	return context.WithValue(ctx, allocatorKey{}, allocate)
}

// Allocate returns sizeBytes bytes of arbitrary content, by default new ones.
func Allocate(ctx context.Context, sizeBytes int) []byte {
	if allocate, ok := ctx.Value(allocatorKey{}).(func(int) []byte); ok {
		return allocate(sizeBytes)
	}
	return make([]byte, sizeBytes)
}
