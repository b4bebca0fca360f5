// Package heartbeat lets a program that reaches only the bucket learn which processes run. The map cannot show that,
// because a crash of all nodes leaves them up in it. See journal/decisions/backup-after-power-cut.md. The same object
// is the counter of package election.
//
// The controller keeps replacing one object, an envelope with the magic QHBT and version 1. Its payload is a
// nonce u64, and a list<incarnation u64> of the processes that the controller receives messages from and whose flushes
// are not overdue.
package heartbeat

import (
	"context"
	"errors"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/election"
	"github.com/wuhollow/qshard/internal/format/codec"
)

const (
	// Key has the prefix that every release ignores.
	Key = "probe/heartbeat"
	// Interval separates the controller's PUTs.
	Interval = election.RenewalInterval
	// Timeout is how long a reader waits for each of them. It spans a slow PUT, or an election.
	Timeout = 10 * Interval

	pollInterval = Interval / 5
)

var format = codec.Format{Magic: "QHBT", Version: 1}

// Store replaces the heartbeat that has etag, and returns the ETag for the next call, also with an error.
// The caller must have observed running after it got etag, and never repeat nonce.
func Store(
	ctx context.Context, client bucket.Client, running []clustermap.Incarnation, nonce uint64, etag string,
) (string, error) {
	data := codec.AppendUvarint(codec.AppendUint64(format.Begin(nil), nonce), uint64(len(running)))
	for _, process := range running {
		data = codec.AppendUint64(data, uint64(process))
	}
	next, err := client.Swap(ctx, Key, format.End(data, 0), etag)
	if conflict, isConflict := errors.AsType[*bucket.ConflictError](err); isConflict {
		return conflict.Current.ETag, err
	}
	if err != nil {
		return etag, err
	}
	return next, nil
}

// AwaitRunning returns the processes that the controller has received messages from since the call, or none if no
// controller runs. It takes the second change of the object, because the first can be the late PUT of a controller that
// has crashed.
func AwaitRunning(ctx context.Context, client bucket.Client) ([]clustermap.Incarnation, error) {
	etag, changeCount := "", -1
	for waited := time.Duration(0); waited <= Timeout; waited += pollInterval {
		object, err := client.Get(ctx, Key, bucket.Range{})
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return nil, err
		}
		if changeCount < 0 || err == nil && object.ETag != etag {
			etag, changeCount, waited = object.ETag, changeCount+1, 0
		}
		if changeCount == 2 {
			return decodeRunning(object.Data), nil
		}
		if err := client.Runtime.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// decodeRunning returns none for a damaged object, which proves nothing.
func decodeRunning(data []byte) (running []clustermap.Incarnation) {
	payload, err := format.Open(data)
	if err != nil {
		return nil
	}
	d := codec.NewDecoder(payload)
	d.ReadUint64()
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		running = append(running, clustermap.Incarnation(d.ReadUint64()))
	}
	if d.Finish() != nil {
		return nil
	}
	return running
}
