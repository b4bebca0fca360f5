package table

import (
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// footerBytes is the size of the length that ends a table: that of its root, or in version 1 of its
// metadata. Readers use the manifest; the footer keeps a table readable without one.
const footerBytes = 4

// metadataWriter encodes the partitions of a table while its blocks are written.
type metadataWriter struct {
	// These fields hold the open partition.
	index     blockWriter
	directory directoryWriter
	summaries summaryWriter
	hashes    []uint64
	// account is the last account row, whose name is empty before the first.
	account row.Row

	data     []byte
	finished []finishedPartition
	// lastKeyBytes is the size of the keys in finished.
	lastKeyBytes int
}

type finishedPartition struct {
	lastKey                row.Key
	sizeBytes, stripeBytes int
}

// reset keeps the buffers.
func (w *metadataWriter) reset() {
	w.data, w.finished, w.lastKeyBytes = w.data[:0], w.finished[:0], 0
	w.account.Account, w.summaries.data, w.summaries.rowCount = w.account.Account[:0], w.summaries.data[:0], 0
	w.beginPartition()
}

func (w *metadataWriter) beginPartition() {
	w.index, w.hashes = blockWriter{data: w.index.data[:0], offsets: w.index.offsets[:0]}, w.hashes[:0]
	w.directory = directoryWriter{
		data: w.directory.data[:0], restarts: w.directory.restarts[:0], lastName: w.directory.lastName[:0],
	}
	if len(w.account.Account) > 0 {
		w.directory.add(&w.account)
	}
}

func (w *metadataWriter) getPartitionBytes() int {
	return len(w.index.data) + len(w.directory.data) + len(w.summaries.data) + filterBytesPerKey*len(w.hashes)
}

func (w *metadataWriter) addAccount(account *row.Row) {
	w.finishAccount()
	w.directory.add(account)
	w.account.Set(&account.Key)
	w.account.Revision, w.account.DeletionIndex = account.Revision, account.DeletionIndex
}

func (w *metadataWriter) finishAccount() {
	if w.directory.accountCount > 0 {
		w.directory.data = w.summaries.appendTo(w.directory.data)
	}
}

func (w *metadataWriter) addRow(next *row.Row) {
	w.hashes = append(w.hashes, next.Hash())
	if isSummarized(next.Collection) {
		w.summaries.add(&next.Key)
	}
}

// finishPartition takes the result of Builder.finishStripes.
func (w *metadataWriter) finishPartition(lastKey *row.Key, stripes []byte) {
	w.finishAccount()
	w.index.finish()
	w.directory.data = appendOffsets(w.directory.data, w.directory.restarts)
	start := len(w.data)
	w.data = append(codec.AppendBool(w.data, true), stripes...)
	w.data = codec.AppendBytes(codec.AppendBytes(w.data, w.index.data), w.directory.data)
	w.data = codec.AppendBytes(w.data, buildFilter(w.hashes))
	w.finished = append(w.finished, finishedPartition{lastKey.Clone(), len(w.data) - start, len(stripes)})
	w.lastKeyBytes += len(lastKey.Account) + len(lastKey.Collection) + len(lastKey.Name)
	w.beginPartition()
}

// removeStripes gives the finished partitions the encoding of the format versions before 4.
func (w *metadataWriter) removeStripes() {
	rest := w.data
	w.data = w.data[:0]
	for index := range w.finished {
		next := &w.finished[index]
		w.data = append(append(w.data, rest[0]), rest[1+next.stripeBytes:next.sizeBytes]...)
		rest = rest[next.sizeBytes:]
		next.sizeBytes, next.stripeBytes = next.sizeBytes-next.stripeBytes, 0
	}
}

// appendTo appends the finished partitions, the root and the footer to a table's blocks, and
// describes them in info.
func (w *metadataWriter) appendTo(object []byte, info *Info) []byte {
	info.DataBytes = int64(len(object))
	object = append(object, w.data...)
	var root blockWriter
	location := Location{Offset: info.DataBytes}
	for _, next := range w.finished {
		location = Location{Offset: location.End(), StoredBytes: next.sizeBytes}
		location.Checksum = info.ID.computeChecksum(location.Offset, object[location.Offset:location.End()])
		root.addLocations(&next.lastKey, false, location)
	}
	root.finish()
	rootStart := len(object)
	format := info.getRootFormat()
	object = format.End(append(format.Begin(object), root.data...), rootStart)
	info.MetadataChecksum = info.ID.computeChecksum(int64(rootStart), root.data)
	info.RootBytes, info.MetadataBytes = int64(len(object)-rootStart), int64(len(object))-info.DataBytes
	return codec.AppendUint32(object, uint32(info.RootBytes))
}
