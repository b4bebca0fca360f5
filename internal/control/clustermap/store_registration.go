package clustermap

import (
	"context"
	"errors"
	"fmt"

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

func register(ctx context.Context, client bucket.Client, self Identity) error {
	encoded := registrationFormat.End(codec.AppendBytes(registrationFormat.Begin(nil), self.ID), 0)
	return client.Create(ctx, getRegistrationKey(self.Incarnation), encoded)
}

// CheckRegistration returns ErrUnregistered if the bucket lacks the registration of process.
func CheckRegistration(ctx context.Context, client bucket.Client, process Incarnation) error {
	key := getRegistrationKey(process)
	_, err := client.Get(bucket.WithPriority(ctx, bucket.PriorityMap), key, bucket.Range{})
	if errors.Is(err, bucket.ErrNotFound) {
		return fmt.Errorf("%w: object %s is missing", ErrUnregistered, key)
	}
	return err
}
