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

func getRegistrationKey(process Incarnation) string { return RegistrationKeyPrefix + process.String() }

// encodeRegistration gives each renewal its own content, and so its own ETag.
func encodeRegistration(renewalCount uint64) []byte {
	data := codec.AppendUint64(registrationFormat.Begin(nil), renewalCount)
	return registrationFormat.End(codec.AppendUint64(data, uint64(announcedLeaseDuration)), 0)
}

func register(ctx context.Context, client bucket.Client, self Incarnation) error {
	return client.Create(ctx, getRegistrationKey(self), encodeRegistration(0))
}

// RenewRegistration changes the ETag of the registration of self, and returns it. renewalCount must
// rise with each call. An outdated expectedETag costs two more requests.
func RenewRegistration(
	ctx context.Context, client bucket.Client, self Incarnation,
	renewalCount uint64, expectedETag string,
) (string, error) {
	for {
		etag, err := client.Swap(bucket.WithPriority(ctx, bucket.PriorityMap),
			getRegistrationKey(self), encodeRegistration(renewalCount), expectedETag)
		conflict, isConflict := errors.AsType[*bucket.ConflictError](err)
		if !isConflict {
			return etag, err
		}
		expectedETag = conflict.Current.ETag
	}
}

// Registration is one version of a process's registration.
type Registration struct {
	// ETag is "" if the bucket lacks the registration.
	ETag string
}

// ReadRegistration returns the registration of process.
func ReadRegistration(ctx context.Context, client bucket.Client, process Incarnation) (Registration, error) {
	object, err := client.Get(bucket.WithPriority(ctx, bucket.PriorityMap), getRegistrationKey(process), bucket.Range{})
	if errors.Is(err, bucket.ErrNotFound) {
		return Registration{}, nil
	}
	return Registration{ETag: object.ETag}, err
}

// CheckRegistration returns ErrUnregistered if the bucket lacks the registration of process.
func CheckRegistration(ctx context.Context, client bucket.Client, process Incarnation) error {
	registration, err := ReadRegistration(ctx, client, process)
	if err == nil && registration.ETag == "" {
		return fmt.Errorf("%w: object %s is missing", ErrUnregistered, getRegistrationKey(process))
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
		delete(unused, getRegistrationKey(current.Members[index].Incarnation))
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
