package sim

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/heartbeat"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// Method is the kind of a bucket request.
type Method string

// The methods.
const (
	MethodGet    Method = "GET"
	MethodPut    Method = "PUT"
	MethodList   Method = "LIST"
	MethodDelete Method = "DELETE"
)

// maxListPageCount bounds the moments at which one listing looks at the bucket.
const maxListPageCount = 3

// uploadIdleTimeout is how long after its expiry the bucket can still apply a PUT.
const uploadIdleTimeout = 2 * time.Second

var errInjected = errors.New("injected bucket failure")

// BucketRequest is a request to the bucket. Each page of a listing is one request.
type BucketRequest struct {
	Process  *Process
	Method   Method
	Priority bucket.Priority
	// Key is the object's key, the prefix of a LIST, or the first key of a DELETE.
	Key string
	// Data is the body of a PUT.
	Data []byte

	sentAt   time.Duration
	hasReply bool
}

type storedObject struct {
	data []byte
	etag string
}

type objectStore struct {
	objects map[string]storedObject
	// onStored, unless nil, follows each PUT that is applied.
	onStored func(key string)
	// onSent, unless nil, precedes each attempt of a PUT.
	onSent func(sentPut)
	// ignoresDeletion and deniesPut, unless nil, select the requests of those faults.
	ignoresDeletion func(key string) bool
	deniesPut       func(sentPut) bool
	// keys is sorted.
	keys []string
	// olderVersions has the contents that PUTs have replaced, oldest first.
	olderVersions map[string][][]byte
	// deleted has the last content of each object that a node has deleted.
	deleted map[string][]byte
	// originals has the content that each damaged object should have, or nil if it should not exist.
	originals map[string][]byte
	// repairDeadlineByKey has the repairDeadline of each key's last repair.
	repairDeadlineByKey map[string]time.Duration
	// damagedAt has the start of each key's last damage, and lastDamageAt the latest of those.
	damagedAt    map[string]time.Duration
	lastDamageAt time.Duration
	// repairDeadline is when every node must have noticed the last repair of an object.
	repairDeadline time.Duration
	// lastRequestAt leaves out the controller's polls of the map and its heartbeats, unless two are within a second.
	lastRequestAt, lastPollAt, lastHeartbeatAt time.Duration
}

func newObjectStore() objectStore {
	return objectStore{
		objects: map[string]storedObject{}, olderVersions: map[string][][]byte{}, deleted: map[string][]byte{},
		originals: map[string][]byte{}, damagedAt: map[string]time.Duration{},
		repairDeadlineByKey: map[string]time.Duration{},
	}
}

func (s *objectStore) recordActivity(request *BucketRequest, now time.Duration) {
	if request.Method == MethodGet && strings.HasPrefix(request.Key, clustermap.NumberedKeyPrefix) {
		return // It is part of a read of the map, which the GET of the root stands for.
	}
	isHeartbeat := request.Method == MethodPut && request.Key == heartbeat.Key &&
		request.Process.Core.GetMap().Controller == request.Process.Incarnation
	if isHeartbeat && now-s.lastHeartbeatAt >= heartbeat.Interval*9/10 {
		s.lastHeartbeatAt = now
		return
	}
	isPoll := request.Method == MethodGet && request.Key == clustermap.Key
	lastPollAt := &s.lastPollAt
	if p := request.Process; p.Core != nil && p.Core.GetMap().ClusterVersion < clusterversion.V5 {
		// No peer renews its permit.
		lastPollAt = &p.lastPollAt
	}
	if !isPoll || now-*lastPollAt <= time.Second {
		s.lastRequestAt = now
	}
	if isPoll {
		*lastPollAt = now
	}
}

func (s *objectStore) store(key string, data []byte) {
	if index, exists := slices.BinarySearch(s.keys, key); !exists {
		s.keys = slices.Insert(s.keys, index, key)
	}
	s.objects[key] = storedObject{data, strconv.FormatUint(xxhash.Sum64(data), 16)}
}

func (s *objectStore) remove(key string) {
	if index, exists := slices.BinarySearch(s.keys, key); exists {
		s.keys = slices.Delete(s.keys, index, index+1)
		delete(s.objects, key)
	}
}

// ListKeys returns the keys in the bucket that start with prefix.
func (c *Cluster) ListKeys(prefix string) []string { return c.bucket.listKeys(prefix) }

func (s *objectStore) listKeys(prefix string) []string {
	start, _ := slices.BinarySearch(s.keys, prefix)
	end := start
	for end < len(s.keys) && strings.HasPrefix(s.keys[end], prefix) {
		end++
	}
	return slices.Clone(s.keys[start:end])
}

// bucketStore implements bucket.Store for one process.
type bucketStore struct{ *Process }

// exchange suspends the running task for one request. apply performs the request, and may run
// never, twice, or after exchange has returned.
func exchange[T any](ctx context.Context, request *BucketRequest, apply func() (T, error)) (result T, err error) {
	if ctx.Err() != nil {
		return result, ctx.Err()
	}
	p, c := request.Process, request.Process.cluster
	request.Priority, request.sentAt = bucket.GetPriority(ctx), c.now
	p.Node.bucket.recordActivity(request, c.now)
	action, rule := c.filterRequest(request)
	c.recordRequest(request, action)
	c.checker.observeRequest(request)
	c.checker.recordPreview(request)
	routine, latency := c.tasks.running, c.drawDuration(c.Settings.BucketLatency/10, c.Settings.BucketLatency)
	outbound := c.drawDuration(0, latency)
	perform := func() { result, err = apply() }
	performUnseen := func() { _, _ = apply() }
	reply := func() { p.post(latency-outbound, routine.resume) }
	send := func(steps ...func()) {
		c.After(outbound, func() {
			for _, step := range steps {
				step()
			}
		})
	}
	err = errInjected
	switch action {
	case Pass:
		send(perform, reply)
	case Drop:
		send(reply)
	case Hold:
		rule.hold(func() { send(perform, reply) })
	case Duplicate:
		send(perform, reply, func() { rule.hold(performUnseen) })
	case HoldReply:
		send(perform, func() { rule.hold(reply) })
	case LoseReply:
		send(performUnseen, reply)
	case ApplyLate:
		send(reply, func() { rule.hold(performUnseen) })
	case Hang:
		rule.hold(reply)
	}
	if action != Pass {
		p.disturbanceCount++
		defer p.endDisturbance()
	}
	c.tasks.suspend()
	request.hasReply = true
	return result, err
}

func (c *Cluster) filterRequest(request *BucketRequest) (Action, *Rule) {
	for _, rule := range c.rules {
		if rule.decideRequest != nil {
			if action := rule.decideRequest(request); action != Pass {
				return action, rule
			}
		}
	}
	return Pass, nil
}

func (s bucketStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	return exchange(ctx, &BucketRequest{
		Process: s.Process, Method: MethodGet, Key: key,
	}, func() (bucket.Object, error) {
		object, exists := s.Node.bucket.objects[key]
		if !exists {
			return bucket.Object{}, bucket.ErrNotFound
		}
		data := object.data[min(byteRange.Offset, int64(len(object.data))):]
		if byteRange != (bucket.Range{}) {
			data = data[:min(byteRange.Length, int64(len(data)))]
		}
		return bucket.Object{Data: bytes.Clone(data), ETag: object.etag}, nil
	})
}

func (s bucketStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	c, request := s.cluster, &BucketRequest{Process: s.Process, Method: MethodPut, Key: key, Data: bytes.Clone(data)}
	expiryMs, err := bucket.GetExpiry(ctx)
	if err != nil {
		return "", err
	}
	c.checker.observeSubmission(request)
	if c.bucket.onSent != nil {
		c.bucket.onSent(sentPut{request, expiryMs})
	}
	return exchange(ctx, request, func() (string, error) {
		store := s.Node.bucket
		if c.hasExpired(expiryMs) || store.deniesPut != nil && store.deniesPut(sentPut{request, expiryMs}) {
			c.tracef("bucket refuses the expired PUT of %s from %v", key, s.Process)
			return "", bucket.ErrExpired
		}
		if store.objects[key].etag != expectedETag {
			c.tracef("bucket refuses %s from %v", key, s.Process)
			return "", bucket.ErrPreconditionFailed
		}
		c.tracef("bucket stores %s from %v", key, s.Process)
		if s.usesCopiedBucket() {
			store.store(key, request.Data)
		} else {
			c.applyPut(request)
		}
		return store.objects[key].etag, nil
	})
}

func (c *Cluster) applyPut(request *BucketRequest) {
	key := request.Key
	id, sequence, isSlot := parseSlotKey(key)
	if isSlot && logstream.IsSeal(len(c.bucket.originals[key])) && !logstream.IsSeal(len(request.Data)) {
		// A late segment takes the slot of a removed seal. The stream is open again, and nodes must seal it anew.
		stream := c.checker.getStream(id)
		stream.isSealed = stream.isSealed && sequence != stream.flushedCount
	} else if original, isDamaged := c.bucket.originals[key]; isDamaged &&
		(bytes.Equal(request.Data, original) || c.precedesDamage(request) || c.fillsEmptiedSlot(request)) {
		// Only the damage lets this PUT apply, so it changes or undoes the damage.
		c.SetObject(key, request.Data)
		return
	}
	if _, isDamaged := c.bucket.originals[key]; !isDamaged && c.GetObject(key) != nil {
		c.bucket.olderVersions[key] = append(c.bucket.olderVersions[key], c.GetObject(key))
	}
	c.checker.observeReplacement(key)
	c.endDamage(key)
	c.bucket.store(key, request.Data)
	c.checker.observeStored(request)
	if c.bucket.onStored != nil {
		c.bucket.onStored(key)
	}
}

func (s bucketStore) List(ctx context.Context, prefix string) ([]bucket.ObjectInfo, error) {
	c := s.cluster
	type page struct {
		objects []bucket.ObjectInfo
		hasMore bool
	}
	var listed []bucket.ObjectInfo
	for pageCount, cursor := 1, ""; ; pageCount, cursor = pageCount+1, listed[len(listed)-1].Key {
		next, err := exchange(ctx, &BucketRequest{
			Process: s.Process, Method: MethodList, Key: prefix,
		}, func() (result page, _ error) {
			keys := slices.DeleteFunc(s.Node.bucket.listKeys(prefix), func(key string) bool { return key <= cursor })
			result.hasMore = len(keys) > 1 && pageCount < maxListPageCount && c.drawChance(c.Settings.ListSplitRatio)
			if result.hasMore {
				keys = keys[:1+c.random.IntN(len(keys)-1)]
			}
			for _, key := range keys {
				object := s.Node.bucket.objects[key]
				result.objects = append(result.objects, bucket.ObjectInfo{
					Key: key, SizeBytes: int64(len(object.data)), ETag: object.etag,
				})
			}
			return result, nil
		})
		if err != nil {
			return nil, err
		}
		listed = append(listed, next.objects...)
		if !next.hasMore {
			return listed, nil
		}
	}
}

func (s bucketStore) Delete(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	c, keys := s.cluster, slices.Clone(keys)
	_, err := exchange(ctx, &BucketRequest{
		Process: s.Process, Method: MethodDelete, Key: keys[0],
	}, func() (struct{}, error) {
		for _, key := range keys {
			if s.usesCopiedBucket() {
				s.Node.bucket.remove(key)
			} else if c.bucket.ignoresDeletion != nil && c.bucket.ignoresDeletion(key) {
				c.tracef("bucket ignores the deletion of %s for %v", key, s.Process)
			} else if _, exists := c.bucket.objects[key]; exists || c.bucket.originals[key] != nil {
				c.tracef("bucket deletes %s for %v", key, s.Process)
				c.checker.observeDeletion(s.Process, key)
				c.endDamage(key)
				c.bucket.deleted[key] = c.GetObject(key)
				c.bucket.remove(key)
				c.maybeStoreVoidSeal(key)
			}
		}
		return struct{}{}, nil
	})
	return err
}
