package manifest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/table"
)

var (
	listFormat = codec.Format{Magic: "QLST", Version: 1}
	rootFormat = codec.Format{Magic: "QMRT", Version: 1}
)

// listedRunDivisor of a TableList's least size is the size from which a run is listed. Smaller ones are soon merged.
const listedRunDivisor = 8

// TableList is an immutable object with the tables of a shard's large runs, so that the versions of the manifest do
// not repeat them. It is stored and collected like a table, since it has users' keys.
// See journal/decisions/table-lists.md.
//
// Each of its runs begins a run of every manifest that names it. So it never outlives one of its tables.
type TableList struct {
	ListReference
	// ETag is that of the stored object, or empty if only its mirror was intact. It is not encoded.
	ETag string
	// runs is keyed by the ID of the first table.
	runs map[table.ID]Run
	// tableIDs is sorted.
	tableIDs []table.ID
}

// ListReference is what a manifest records about its TableList.
type ListReference struct {
	ID        table.ID
	SizeBytes int64
	checksum  uint32
}

// mapRuns returns a copy of m in which change has replaced the runs that can grow large.
func (m *Manifest) mapRuns(change func(Run) Run) *Manifest {
	mapped := *m
	mapped.Runs, mapped.Merges = slices.Clone(m.Runs), slices.Clone(m.Merges)
	for index, run := range mapped.Runs {
		mapped.Runs[index] = change(run)
	}
	for index, merge := range mapped.Merges {
		if output := &mapped.Merges[index].Output; len(merge.Output.Main) > 0 {
			output.Main = change(output.Main)
		}
	}
	return &mapped
}

// listRuns returns the runs that mapRuns visits, if they have at least minTableCount tables.
func (m *Manifest) listRuns(minTableCount int) (runs []Run) {
	m.mapRuns(func(run Run) Run {
		if len(run) >= minTableCount {
			runs = append(runs, run)
		}
		return run
	})
	return runs
}

// countTables returns how many of the first tables of run the list has. It accepts a nil receiver.
func (l *TableList) countTables(run Run) int {
	if l == nil {
		return 0
	}
	if listed := l.runs[run[0].ID]; len(listed) <= len(run) && listed.Equal(run[:len(listed)]) {
		return len(listed)
	}
	return 0
}

// isPartOf reports whether m may name the list.
func (l *TableList) isPartOf(m *Manifest) bool {
	runs := slices.DeleteFunc(m.listRuns(0), func(run Run) bool { return l.countTables(run) == 0 })
	return len(runs) == len(l.runs)
}

// ReviewTableList follows the edits of a copy of a manifest. It drops a List of which a table has gone, and reports
// whether the large runs have minTableCount tables that are in none. The event loop may call it.
func (m *Manifest) ReviewTableList(minTableCount int) (needsNewList bool) {
	*m = *m.mapRuns(Run.memoize)
	if m.List != nil && !m.List.isPartOf(m) {
		m.List = nil
	}
	count := 0
	for _, run := range m.listRuns(minTableCount / listedRunDivisor) {
		count += len(run) - m.List.countTables(run)
	}
	return count >= minTableCount
}

// BuildTableList returns a list of all large runs of m, and its object. The error is ErrInvalid.
func (m *Manifest) BuildTableList(id table.ID, minTableCount int) (*TableList, []byte, error) {
	runs := m.listRuns(minTableCount / listedRunDivisor)
	reference, data := encodeList(id, (&Manifest{Shard: m.Shard, Runs: runs}).Encode())
	if _, err := decodeTableList(reference, bucket.Object{Data: data}); err != nil {
		return nil, nil, fmt.Errorf("%w: version %d: %s", ErrInvalid, m.Sequence, err.Error())
	}
	return newTableList(reference, runs), data, nil
}

// encodeList takes the runs as an encoded Manifest.
func encodeList(id table.ID, content []byte) (ListReference, []byte) {
	data := listFormat.End(append(appendID(listFormat.Begin(nil), id), content...), 0)
	return ListReference{id, int64(len(data)), computeListChecksum(data)}, data
}

func appendID(dst []byte, id table.ID) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(dst, uint64(id.Epoch)), id.Number)
}

func readID(d *codec.Decoder, shard record.ShardID) table.ID {
	return table.ID{Shard: shard, Epoch: record.ReadEpoch(d), Number: d.ReadUvarint()}
}

// computeListChecksum leaves out the envelope's own checksum, with which every CRC would be the same.
func computeListChecksum(data []byte) uint32 { return codec.Checksum(data[:max(len(data)-4, 0)]) }

func newTableList(reference ListReference, runs []Run) *TableList {
	list := &TableList{ListReference: reference, runs: map[table.ID]Run{}}
	for _, run := range runs {
		list.runs[run[0].ID] = run
		for _, info := range run {
			list.tableIDs = append(list.tableIDs, info.ID)
		}
	}
	slices.SortFunc(list.tableIDs, compareIDs)
	return list
}

func compareIDs(a, b table.ID) int {
	return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Number, b.Number))
}

// hasID reports whether id is that of the list, its mirror or one of its tables. It accepts a nil receiver.
func (l *TableList) hasID(id table.ID) bool {
	if l == nil {
		return false
	}
	_, isFound := slices.BinarySearchFunc(l.tableIDs, id, compareIDs)
	return isFound || id == l.ID || l.ID.HasMirror() && id == l.ID.GetMirror()
}

// IsEncodedBy reports whether data is an intact copy of the list.
func (r ListReference) IsEncodedBy(data []byte) bool {
	_, err := decodeTableList(r, bucket.Object{Data: data})
	return err == nil
}

func decodeTableList(reference ListReference, object bucket.Object) (*TableList, error) {
	payload, err := listFormat.Open(object.Data)
	if err != nil {
		return nil, err
	}
	d := codec.NewDecoder(payload)
	id := readID(&d, reference.ID.Shard)
	if (ListReference{id, int64(len(object.Data)), computeListChecksum(object.Data)}) != reference {
		return nil, errors.New("its ID, size or checksum is not the expected one")
	}
	content, err := Decode(id.Shard, bucket.Object{Data: d.ReadRest()})
	if err != nil || len(content.Runs) == 0 {
		return nil, fmt.Errorf("%w: its runs are invalid", codec.ErrMalformed)
	}
	list := newTableList(reference, content.mapRuns(Run.memoize).Runs)
	list.ETag = object.ETag
	return list, nil
}

// getRoot returns m without List and its tables. Its runs keep their first tables, which identify them.
func (m *Manifest) getRoot() *Manifest {
	if m.List == nil {
		return m
	}
	root := m.mapRuns(func(run Run) Run { return slices.Concat(run[:1], run[max(m.List.countTables(run), 1):]) })
	root.List = nil
	return root
}

// encodeStored is Encode with a reference instead of List.
func (m *Manifest) encodeStored() []byte {
	if m.List == nil {
		return m.Encode()
	}
	return encodeRoot(m.List.ListReference, m.getRoot().Encode())
}

func encodeRoot(list ListReference, root []byte) []byte {
	data := codec.AppendUvarint(appendID(rootFormat.Begin(nil), list.ID), uint64(list.SizeBytes))
	return rootFormat.End(append(codec.AppendUint32(data, list.checksum), root...), 0)
}

// decodeRoot is the inverse of encodeStored. Unless reference is nil, the result needs attachList.
func decodeRoot(shard record.ShardID, object bucket.Object) (_ *Manifest, reference *ListReference, err error) {
	if bytes.HasPrefix(object.Data, []byte(rootFormat.Magic)) {
		payload, err := rootFormat.Open(object.Data)
		d := codec.NewDecoder(payload)
		reference = &ListReference{readID(&d, shard), int64(d.ReadUvarint()), d.ReadUint32()}
		if object.Data = d.ReadRest(); err == nil && (len(object.Data) == 0 || !reference.ID.IsList()) {
			err = codec.ErrMalformed
		}
		if err != nil {
			return nil, nil, record.NewCorruptionError(GetObjectKey(shard), err)
		}
	}
	m, err := Decode(shard, object)
	return m, reference, err
}

// attachList returns the result of decodeRoot with the tables of list, which may be nil. It shares a listed run
// with knownRuns if it can, which spares it a new memo, and the cache a pass over its tables.
func (m *Manifest) attachList(list *TableList, knownRuns []Run) (*Manifest, error) {
	if list == nil {
		return m.mapRuns(Run.memoize), nil
	}
	isOrdered := true
	complete := m.mapRuns(func(run Run) Run {
		switch listed := list.runs[run[0].ID]; {
		case listed == nil:
		case len(run) == 1:
			run = listed
		default:
			isOrdered = isOrdered && listed[len(listed)-1].Last.Compare(&run[1].First) < 0
			run = slices.Concat(listed, run[1:])
			if index := slices.IndexFunc(knownRuns, run.Equal); index >= 0 {
				run = knownRuns[index]
			}
		}
		return run.memoize()
	})
	if !isOrdered || !list.isPartOf(complete) {
		return nil, record.NewCorruptionError(GetObjectKey(m.Shard),
			fmt.Errorf("its runs do not continue those of %s", list.ID.ObjectKey()))
	}
	complete.List = list
	return complete, nil
}
