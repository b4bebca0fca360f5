package clustermap

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/codec"
)

// RegistrationKeyPrefix starts the keys of registrations. A process stores one under its random
// incarnation before it contacts a peer, so a peer that finds it reads the bucket that the process
// writes. A cluster ID proves no such thing, because a copy of the bucket has the same one.
const RegistrationKeyPrefix = "processes/"

// ErrUnregistered reports that a process did not start on this bucket.
var ErrUnregistered = errors.New("the process did not start on this bucket")

var registrationFormat = codec.Format{Magic: "QREG", Version: 1}

// GetRegistrationKey returns the key of the registration of process.
func GetRegistrationKey(process Incarnation) string { return RegistrationKeyPrefix + process.String() }

// encodeRegistration gives each renewal its own content, and so its own ETag.
func encodeRegistration(renewalCount uint64) []byte {
	data := codec.AppendUint64(registrationFormat.Begin(nil), renewalCount)
	return registrationFormat.End(codec.AppendUint64(data, uint64(announcedLeaseDuration)), 0)
}

func register(ctx context.Context, client bucket.Client, self Incarnation) error {
	return client.Create(ctx, GetRegistrationKey(self), encodeRegistration(0))
}

// RenewRegistration changes the ETag of the registration of self, and returns it. renewalCount must
// rise with each call. An outdated expectedETag costs two more requests.
func RenewRegistration(
	ctx context.Context, client bucket.Client, self Incarnation,
	renewalCount uint64, expectedETag string,
) (string, error) {
	for {
		etag, err := client.Swap(bucket.WithPriority(ctx, bucket.PriorityMap),
			GetRegistrationKey(self), encodeRegistration(renewalCount), expectedETag)
		conflict, isConflict := errors.AsType[*bucket.ConflictError](err)
		if !isConflict {
			return etag, err
		}
		expectedETag = conflict.Current.ETag
	}
}

// ReadETag returns the ETag of a registration or a heartbeat, or "" if the bucket lacks key.
func ReadETag(ctx context.Context, client bucket.Client, key string) (string, error) {
	object, err := client.Get(bucket.WithPriority(ctx, bucket.PriorityMap), key, bucket.Range{})
	if errors.Is(err, bucket.ErrNotFound) {
		return "", nil
	}
	return object.ETag, err
}

// CheckRegistration returns ErrUnregistered if the bucket lacks the registration of process.
func CheckRegistration(ctx context.Context, client bucket.Client, process Incarnation) error {
	etag, err := ReadETag(ctx, client, GetRegistrationKey(process))
	if err == nil && etag == "" {
		return fmt.Errorf("%w: object %s is missing", ErrUnregistered, GetRegistrationKey(process))
	}
	return err
}

// UnusedRegistrations has the ETags, by key, of the registrations of processes that are not members.
type UnusedRegistrations map[string]string

// SweepRegistrations deletes the unused registrations that are as in earlier, which is the result of a call
// some minutes ago, and returns the others. A process that still waits to join keeps renewing its own.
func SweepRegistrations(
	ctx context.Context, client bucket.Client, earlier UnusedRegistrations,
) (UnusedRegistrations, error) {
	ctx = bucket.WithPriority(ctx, bucket.PriorityBackground)
	objects, err := client.List(ctx, RegistrationKeyPrefix)
	if err != nil {
		return nil, err
	}
	// The caller's map may be stale.
	current, err := read(ctx, client)
	if err != nil {
		return nil, err
	}
	unused := UnusedRegistrations{}
	for _, object := range objects {
		unused[object.Key] = object.ETag
	}
	for index := range current.Members {
		delete(unused, GetRegistrationKey(current.Members[index].Incarnation))
	}
	var keys []string
	for _, key := range slices.Sorted(maps.Keys(unused)) {
		if etag, wasUnused := earlier[key]; wasUnused && etag == unused[key] {
			keys = append(keys, key)
			delete(unused, key)
		}
	}
	return unused, client.Delete(ctx, keys)
}
