package table

import (
	"bytes"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// restartInterval is the number of accounts from one full name to the next. The names between
// them omit the prefix that they share with their predecessor.
const restartInterval = 16

// directoryWriter encodes account rows. The caller appends an account's summaries to data.
type directoryWriter struct {
	data, restarts []byte
	lastName       []byte
	accountCount   int
}

func (w *directoryWriter) add(account *row.Row) {
	sharedLength := 0
	if w.accountCount%restartInterval == 0 {
		w.restarts = codec.AppendUint32(w.restarts, uint32(len(w.data)))
	} else {
		sharedLength = countSharedBytes(w.lastName, account.Account)
	}
	w.data = codec.AppendBytes(codec.AppendUvarint(w.data, uint64(sharedLength)), account.Account[sharedLength:])
	w.data = codec.AppendUvarint(appendRevision(w.data, account.Revision), account.DeletionIndex)
	w.lastName = append(w.lastName[:0], account.Account...)
	w.accountCount++
}

// directory is the account rows of a table. It is an exact filter of accounts, and answers for an
// account's revision without a data block.
type directory struct {
	restarts     offsetArray
	hasSummaries bool
	// names and offsets have an element for each account.
	names   namePrefixes
	offsets []uint32
}

// Account is an account's entry in a directory.
type Account struct {
	Revision      record.Position
	DeletionIndex uint64
	// IsConfined says that the account is between two others, so no other partition of its run has it.
	IsConfined bool

	summaries    []byte
	hasSummaries bool
}

// parseDirectory checks that every account decodes and that each restart is at a full name.
func parseDirectory(encoded []byte, hasSummaries bool) (directory, error) {
	restarts, err := parseOffsetArray(encoded)
	d, restartCount, nameLength := codec.NewDecoder(restarts.data), 0, 0
	var scratch Account
	accountCount := 0
	for index := 0; d.Len() > 0; index++ {
		accountCount++
		if index%restartInterval == 0 {
			if restartCount == restarts.getCount() {
				return directory{}, codec.ErrMalformed
			}
			if restart := restarts.decodeElement(restartCount); restart.Len() != d.Len() {
				return directory{}, codec.ErrMalformed
			}
			restartCount, nameLength = restartCount+1, 0
		}
		sharedLength, suffix := readAccount(&d, hasSummaries, &scratch)
		if sharedLength > uint64(nameLength) || len(suffix) == 0 {
			d.Fail()
		}
		nameLength = int(sharedLength) + len(suffix)
	}
	if d.Failed() || restartCount != restarts.getCount() {
		return directory{}, codec.ErrMalformed
	}
	parsed := directory{restarts: restarts, hasSummaries: hasSummaries, offsets: make([]uint32, accountCount)}
	parsed.names = newNamePrefixes(parsed.locateAccounts)
	return parsed, err
}

// locateAccounts yields each name, and sets its offset.
func (r *directory) locateAccounts(yield func(name []byte) bool) {
	var name []byte
	d := r.restarts.decodeAt(0)
	for index := range r.offsets {
		r.offsets[index] = uint32(len(r.restarts.data) - d.Len())
		sharedLength, suffix := readAccount(&d, r.hasSummaries, new(Account))
		if name = append(name[:sharedLength], suffix...); !yield(name) {
			return
		}
	}
}

// readAccount decodes all of an account row but its name, and returns the parts of that.
func readAccount(d *codec.Decoder, hasSummaries bool, dst *Account) (sharedLength uint64, suffix []byte) {
	sharedLength, suffix = d.ReadUvarint(), d.ReadBytes()
	dst.Revision, dst.DeletionIndex = readRevision(d), d.ReadUvarint()
	dst.hasSummaries = hasSummaries
	if hasSummaries {
		dst.summaries = d.ReadBytes()
	}
	return sharedLength, suffix
}

// seek returns a decoder at the last restart that is not after name, or else at the first.
func (r *directory) seek(name []byte) codec.Decoder {
	next := r.restarts.search(0, func(index int) bool {
		d := r.restarts.decodeElement(index)
		d.ReadUvarint()
		return bytes.Compare(d.ReadBytes(), name) > 0
	})
	if next == 0 {
		return r.restarts.decodeAt(0)
	}
	return r.restarts.decodeElement(next - 1)
}

// prefetchAccount precedes find, and reports whether that may succeed.
func (r *directory) prefetchAccount(name []byte) bool {
	const typicalAccountBytes = 256
	candidates := r.names.findCandidates(name)
	if !candidates.IsEmpty() {
		prefetch.LoadBytes(r.restarts.data[r.offsets[candidates.Start]:], typicalAccountBytes)
	}
	return !candidates.IsEmpty()
}

func (r *directory) find(name []byte, dst *Account) bool {
	candidates := r.names.findCandidates(name)
	if candidates.IsEmpty() {
		return false
	}
	index := candidates.Start
	d := r.restarts.decodeAt(uint64(r.offsets[index]))
	sharedLength, suffix := readAccount(&d, r.hasSummaries, dst)
	if candidates.End > index+1 || sharedLength > uint64(min(len(name), r.names.countCoveredBytes())) {
		return r.findFromRestart(name, dst)
	}
	// The prefix has matched the bytes that the row omits.
	dst.IsConfined = index > 0 && d.Len() > 0
	return bytes.Equal(name[sharedLength:], suffix)
}

func (r *directory) findFromRestart(name []byte, dst *Account) bool {
	var buffer [128]byte
	candidate := buffer[:0]
	for d := r.seek(name); d.Len() > 0; {
		isFirst := d.Len() == len(r.restarts.data)
		sharedLength, suffix := readAccount(&d, r.hasSummaries, dst)
		// StoredPartition has not checked the rows.
		candidate = append(candidate[:min(sharedLength, uint64(len(candidate)))], suffix...)
		if order := bytes.Compare(candidate, name); order >= 0 {
			dst.IsConfined = !isFirst && d.Len() > 0
			return order == 0
		}
	}
	return false
}

type directoryIterator struct {
	decoder      codec.Decoder
	bounds       *row.Range
	hasSummaries bool
	current      row.Row
}

func (i *directoryIterator) Next() (*row.Row, error) {
	for i.decoder.Len() > 0 {
		var account Account
		sharedLength, suffix := readAccount(&i.decoder, i.hasSummaries, &account)
		i.current.Revision, i.current.DeletionIndex = account.Revision, account.DeletionIndex
		i.current.Account = append(i.current.Account[:sharedLength], suffix...)
		if i.current.Compare(&i.bounds.End) >= 0 {
			break
		}
		if bytes.Compare(i.current.Account, i.bounds.Start.Account) >= 0 {
			return &i.current, nil
		}
	}
	return nil, nil
}
