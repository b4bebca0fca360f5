package reader

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// View is one account at one instant.
type View struct {
	// Memtables are the parts of the account in memory, the newest first. Only the last may have a
	// deletion, which then hides all tables.
	Memtables []memtable.Account
	// Manifest is nil if the tables are unknown. A read that needs them then fails with ErrWouldBlock.
	Manifest *manifest.Manifest
	// EmptyRanges are known to hold no record.
	EmptyRanges EmptyRanges
	// ExpiryBound spares a scan for expired records.
	ExpiryBound ExpiryBound

	// batch, unless nil, has lookups of this view at batchIndexes.
	batch        *Batch
	batchIndexes row.Interval
}

// AddMemtable appends the account's part of a memtable that is older than those added before.
func (v *View) AddMemtable(source *memtable.Memtable, key *memtable.AccountKey) {
	if v.hidesTables() {
		return
	}
	if part, isPresent := source.FindAccount(key); isPresent {
		v.Memtables = append(v.Memtables, part)
	}
}

// NarrowNewest drops the rows of a view's newest part that query cannot reach. The view then serves only query, and
// only with a Source that cannot block: any other would go on after an expired record.
func NarrowNewest(part *memtable.Account, query *record.Query) {
	switch query.Kind {
	case record.QueryRecord:
		part.NarrowToKey(&row.Key{Account: query.Account, Collection: query.Collection, Name: query.Key})
	case record.QueryRecords:
		// No older row can hide one of these, and one more record shows whether the page is the last.
		part.Narrow(new(getListRange(query)), query.Reverse, query.Limit+1)
	case record.QueryAccount:
		if part.FirstExpiryMs == 0 {
			part.Narrow(new(row.Range), false, 0)
		}
	}
}

func (v *View) hidesTables() bool {
	return len(v.Memtables) > 0 && v.Memtables[len(v.Memtables)-1].DeletionIndex != 0
}

// layer is a run with visible rows of an account.
type layer struct {
	run manifest.Run
	// partition is that of the key for which the run was visited, in the table info.
	info      *table.Info
	partition *table.Partition
	account   table.Account
}

// visitLayers calls visit for each layer of key.Account, the newest first, until it returns true.
// With a keyHash, which must be that of key, it may also skip layers that lack key, and visit runs
// without reading the account.
func (v *View) visitLayers(
	s *Source, key *row.Key, keyHash *uint64, visit func(layer) (isDone bool, err error),
) error {
	m := v.Manifest
	if v.hidesTables() {
		return nil
	} else if m == nil {
		return ErrWouldBlock
	}
	targets := [...]target{{key: *key, isKeyLookup: keyHash != nil}}
	t := &targets[0]
	if t.isKeyLookup {
		t.keyHash = *keyHash
	}
	probes := v.findBatchedProbes(key)
	if probes == nil {
		probes = appendProbes(make([]probe, 0, expectedRunCount), m, 0)
		s.resolveProbes(probes, targets[:])
		searchPartitions(probes, targets[:])
	}
	for index := range probes {
		l := layer{run: probes[index].run, info: probes[index].info}
		if l.info == nil {
			continue
		}
		var err error
		l.partition, err = s.loadProbedPartition(probes[index:], t)
		if err != nil {
			return err
		}
		isFiltered := probes[index].needsOnlyKey(t)
		if isFiltered && !l.partition.MayContain(t.keyHash) {
			continue
		}
		// A false positive of the filter costs a GET only in a task, which therefore asks both.
		if (!isFiltered || s.canBlock()) && !probes[index].findAccount(l.partition, key.Account, &l.account) {
			continue
		}
		if isDone, err := visit(l); isDone || err != nil || l.account.DeletionIndex != 0 {
			return err
		}
	}
	return nil
}

// appendLayers appends the layers of key.Account, the newest first.
func (v *View) appendLayers(dst []layer, s *Source, key *row.Key) ([]layer, error) {
	const expectedLayerCount = 8
	err := v.visitLayers(s, key, nil, func(l layer) (bool, error) {
		if dst == nil {
			dst = s.layers.allocate(expectedLayerCount)[:0]
		}
		dst = append(dst, l)
		return false, nil
	})
	return dst, err
}

// FindRevision returns the revision of account, which is zero if the account is absent or deleted.
func (v *View) FindRevision(s *Source, account []byte) (record.Position, error) {
	var newest row.Row
	var err error
	if len(v.Memtables) > 0 {
		newest = v.Memtables[0].GetAccountRow()
	} else {
		err = v.visitLayers(s, &row.Key{Account: account}, nil, func(l layer) (bool, error) {
			newest.Revision, newest.DeletionIndex = l.account.Revision, l.account.DeletionIndex
			return true, nil
		})
	}
	if newest.IsDeletedAccount() {
		return record.Position{}, err
	}
	return newest.Revision, err
}

// FindRecord returns the record of key. Its revision is zero if there is none.
func (v *View) FindRecord(s *Source, key *row.Key) (row.Row, error) {
	return v.findRecord(s, key, valueFilter{})
}

// FindRecordRevision returns the revision and the expiry of FindRecord, and reads no value.
func (v *View) FindRecordRevision(s *Source, key *row.Key) (_ record.Position, expiresAtMs int64, _ error) {
	found, err := v.findRecord(s, key, valueFilter{isKeysOnly: true})
	return found.Revision, found.ExpiresAtMs, err
}

// valueFilter selects the values that a read needs. The zero valueFilter selects all.
type valueFilter struct {
	isKeysOnly    bool
	knownRevision record.Position
	// skipped, unless nil, receives the location of a value that is left in its table.
	skipped *lazyValue
}

func (f valueFilter) selects(next *row.Row) bool {
	return !f.isKeysOnly && next.Revision != f.knownRevision
}

func (v *View) findRecord(s *Source, key *row.Key, values valueFilter) (found row.Row, err error) {
	s.limitParallelBytes()
	isFound := v.findMemtableRow(key, &found)
	isKnown := isFound
	if !isKnown && values.skipped == nil {
		isFound, isKnown = v.findMergedRow(s, key, &found)
	}
	if !isKnown {
		isFound, err = v.findStoredRow(s, key, values, &found)
	}
	if !isFound || found.IsTombstone {
		return row.Row{}, err
	}
	return found, err
}

func (v *View) findMemtableRow(key *row.Key, dst *row.Row) bool {
	for index := range v.Memtables {
		if v.Memtables[index].FindRow(key, dst) {
			return true
		}
	}
	return false
}

func (v *View) findStoredRow(s *Source, key *row.Key, values valueFilter, dst *row.Row) (isFound bool, err error) {
	keyHash := key.Hash()
	err = v.visitLayers(s, key, &keyHash, func(l layer) (_ bool, err error) {
		if l.partition.MayContain(keyHash) {
			isFound, err = s.findRow(l.info, l.partition, key, values, dst)
		}
		return isFound, err
	})
	return isFound, err
}

// findRow looks for a key that the filter of partition has passed.
func (s *Source) findRow(
	info *table.Info, partition *table.Partition, key *row.Key, values valueFilter, dst *row.Row,
) (isFound bool, _ error) {
	blockIndex := partition.Search(key)
	if blockIndex == partition.Count() {
		return false, nil
	}
	keys := newBlockPart(info, partition.GetEntry(blockIndex))
	fetch := func(missing extent) error {
		r := round{source: s, account: key.Account, needsValues: !values.isKeysOnly}
		r.addExtent(missing, partition)
		r.addBlock(&keys, partition)
		return r.fetch()
	}
	block, err := blocks.load(s, &keys, func() error { return fetch(keys.extent) })
	if err != nil {
		return false, err
	}
	index, isFound := block.FindRow(key)
	if !isFound {
		return false, nil
	}
	block.ReadRow(index, dst)
	pointer := block.LocateValue(index)
	if pointer.IsZero() || !values.selects(dst) {
		if values.skipped != nil {
			values.skipped.info, values.skipped.pointer = info, pointer
		}
		return true, nil
	}
	valuePart := part{extent: extent{info, pointer.Block}, neededBytes: pointer.GetEnd()}
	valueBlock, err := valueBlocks.load(s, &valuePart, func() error { return fetch(valuePart.extent) })
	if err != nil {
		return false, err
	}
	dst.Value = valueBlock.GetValue(&pointer)
	return true, nil
}

// StoredRequest is the content of a request row, if IsFound, and of any results row.
type StoredRequest struct {
	Outcome dedupe.Outcome
	Results []byte
	IsFound bool
}

// FindRequest looks for a request in the tables of m. It leaves out the results.
func FindRequest(s *Source, m *manifest.Manifest, request dedupe.Key) (StoredRequest, error) {
	stored, err := findRequestRow(s, m, request.GetRowKey(), request.TimeMs())
	if err != nil || stored.IsFound {
		return stored, err
	}
	return findRequestRow(s, m, request.GetShortRowKey(), request.TimeMs())
}

func findRequestRow(s *Source, m *manifest.Manifest, key row.Key, timeMs int64) (stored StoredRequest, err error) {
	tables := slices.DeleteFunc(listCoveringTables(m, &key), func(info *table.Info) bool {
		return timeMs > info.MaxRequestTimeMs
	})
	var found row.Row
	info, err := s.findFirstRow(tables, &key, &found)
	if info == nil {
		return stored, err
	}
	stored.Outcome, err = dedupe.ParseOutcome(&found)
	stored.IsFound = err == nil
	return stored, extent{info: info}.describeCorruption(err)
}

// FindResults returns the results of a request from the tables of m, or nil if they have none.
func FindResults(s *Source, m *manifest.Manifest, request dedupe.Key, account []byte) ([]byte, error) {
	key := request.GetResultsKey(account)
	var found row.Row
	if info, err := s.findFirstRow(listCoveringTables(m, &key), &key, &found); info == nil {
		return nil, err
	}
	return slices.Clone(found.Value), nil
}

func listCoveringTables(m *manifest.Manifest, key *row.Key) (tables []*table.Info) {
	for _, run := range m.Runs {
		if info := run.FindTable(key); info != nil {
			tables = append(tables, info)
		}
	}
	return tables
}

// findFirstRow returns the first of tables that has key, or nil, and reads its row into dst.
func (s *Source) findFirstRow(tables []*table.Info, key *row.Key, dst *row.Row) (*table.Info, error) {
	for index, info := range tables {
		partition, err := s.loadKeyPartition(info, key, func() []*table.Info { return tables[index+1:] })
		if err != nil {
			return nil, err
		}
		if !partition.MayContain(key.Hash()) {
			continue
		}
		if isFound, err := s.findRow(info, partition, key, valueFilter{}, dst); err != nil {
			return nil, err
		} else if isFound {
			return info, nil
		}
	}
	return nil, nil
}
