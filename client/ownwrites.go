package client

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// A backfill's state has entries of stateEntryBytes. The first is the cluster's hash and the backfill's
	// time, and each other is the shard and the position of a write, or a mark.
	stateEntryBytes = 16
	// A mark has one of these instead of the shard, and the account's hash as the log index.
	deletionOpened = 0x7f7f7f01
	deletionClosed = 0x7f7f7f02
	// blockIndexCount consecutive log indexes share a bitmap.
	blockIndexCount = 512
)

// ownWrites is the set of a backfill's writes. It takes about one bit for each entry that the shards' logs
// gain meanwhile, however many keys those have.
type ownWrites struct {
	mutex   sync.RWMutex
	bitmaps map[logBlock]*[blockIndexCount / 8]byte
	// epochs has those of each shard's bitmaps.
	epochs map[record.ShardID][]record.Epoch
	// openDeletionCounts has, by account hash, the deletions that may have applied but are not in bitmaps.
	openDeletionCounts map[uint64]int
	state              io.Writer
}

type logBlock struct {
	shard  record.ShardID
	epoch  record.Epoch
	number uint64
}

func findBit(shard record.ShardID, position record.Position) (block logBlock, offset uint64, mask byte) {
	block = logBlock{shard, position.Epoch, position.Index / blockIndexCount}
	return block, position.Index % blockIndexCount / 8, 1 << (position.Index % 8)
}

func newOwnWrites() *ownWrites {
	return &ownWrites{
		bitmaps: map[logBlock]*[blockIndexCount / 8]byte{}, epochs: map[record.ShardID][]record.Epoch{},
		openDeletionCounts: map[uint64]int{}, state: io.Discard,
	}
}

func encodeStateHeader(clusterID string, sinceUs int64) []byte {
	return codec.AppendUint64(codec.AppendUint64(nil, xxhash.Sum64String(clusterID)), uint64(sinceUs))
}

// loadOwnWrites continues state, which may be empty or nil. It ignores a state of the cluster with sourceID, whose
// positions mean nothing in the one with clusterID that has replaced it.
func loadOwnWrites(state io.ReadWriter, clusterID, sourceID string, sinceUs int64) (*ownWrites, error) {
	own := newOwnWrites()
	if state == nil {
		return own, nil
	}
	own.state = state
	header := encodeStateHeader(clusterID, sinceUs)
	input, entry := bufio.NewReader(state), make([]byte, stateEntryBytes)
	_, err := io.ReadFull(input, entry)
	switch {
	case errors.Is(err, io.EOF):
		_, err = state.Write(header)
		return own, err
	case err == nil && sourceID != "" && bytes.Equal(entry, encodeStateHeader(sourceID, sinceUs)):
		return newOwnWrites(), nil
	case errors.Is(err, io.ErrUnexpectedEOF) || err == nil && !bytes.Equal(entry, header):
		return nil, errors.New("it does not come from a backfill of this cluster with this time")
	case err != nil:
		return nil, err
	}
	return own, own.loadEntries(input)
}

func (o *ownWrites) loadEntries(input io.Reader) error {
	for entry := make([]byte, stateEntryBytes); ; {
		sizeBytes, err := io.ReadFull(input, entry)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, io.ErrUnexpectedEOF):
			// This completes a torn entry with a log index that no write has.
			_, err = o.state.Write(bytes.Repeat([]byte{0xff}, stateEntryBytes-sizeBytes))
			return err
		case err != nil:
			return err
		}
		d := codec.NewDecoder(entry)
		o.applyEntry(d.ReadUint32(), record.ReadPosition(&d))
	}
}

func (o *ownWrites) applyEntry(shardOrMark uint32, position record.Position) {
	switch accountHash := position.Index; {
	case shardOrMark == deletionOpened:
		o.openDeletionCounts[accountHash]++
	case shardOrMark != deletionClosed:
		o.setBit(record.ShardID(shardOrMark), position)
	case o.openDeletionCounts[accountHash] > 1:
		o.openDeletionCounts[accountHash]--
	default:
		delete(o.openDeletionCounts, accountHash)
	}
}

func (o *ownWrites) setBit(shard record.ShardID, position record.Position) {
	block, offset, mask := findBit(shard, position)
	if o.bitmaps[block] == nil {
		o.bitmaps[block] = new([blockIndexCount / 8]byte)
		if !slices.Contains(o.epochs[shard], position.Epoch) {
			o.epochs[shard] = append(o.epochs[shard], position.Epoch)
		}
	}
	o.bitmaps[block][offset] |= mask
}

func (o *ownWrites) add(shard record.ShardID, position record.Position) error {
	return o.appendEntry(uint32(shard), position)
}

func (o *ownWrites) addMark(mark uint32, account string) error {
	return o.appendEntry(mark, record.Position{Index: record.HashAccount([]byte(account))})
}

func (o *ownWrites) appendEntry(shardOrMark uint32, position record.Position) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.applyEntry(shardOrMark, position)
	_, err := o.state.Write(record.AppendPosition(codec.AppendUint32(nil, shardOrMark), position))
	return err
}

func (o *ownWrites) contains(shard record.ShardID, position record.Position) bool {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	block, offset, mask := findBit(shard, position)
	bitmap := o.bitmaps[block]
	return bitmap != nil && bitmap[offset]&mask != 0
}

// addAlias adds a position that stands for one of the writes, and leaves it out of the state.
func (o *ownWrites) addAlias(shard record.ShardID, position record.Position) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.setBit(shard, position)
}
