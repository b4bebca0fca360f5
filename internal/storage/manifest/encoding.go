package manifest

import (
	"fmt"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

var format = codec.Format{Magic: "QMAN", Version: 4}

// Encode returns the stored form. It has the format version of its newest table, but at least 2, so whoever can
// read the tables can read the manifest.
func (m *Manifest) Encode() []byte {
	version := uint8(table.Version2)
	for _, info := range append(m.ListCurrentTables(), m.History.ListTables()...) {
		if version = max(version, uint8(info.GetVersion())); info.FirstExpiryMs != 0 || info.HotBytes != 0 {
			// Only this version stores them, and every release that sets them reads it.
			version = max(version, table.Version4)
		}
	}
	data := codec.Format{Magic: format.Magic, Version: version}.Begin(nil)
	data = codec.AppendUint32(codec.AppendUint32(data, uint32(m.Shard)), uint32(m.Epoch))
	data = record.AppendCheckpoint(codec.AppendUint64(data, m.Sequence), m.Checkpoint)
	data = codec.AppendUint64(codec.AppendUint64(data, uint64(m.HorizonMs)), m.ErasedIndex)
	data = codec.AppendBytes(appendRuns(data, m.Runs, version), m.ClusterID)
	data = appendRun(codec.AppendUint64(data, m.HeadsIndex), m.Heads, version)

	data = codec.AppendUvarint(data, uint64(len(m.Merges)))
	for _, merge := range m.Merges {
		data = codec.AppendUvarint(codec.AppendUvarint(data, uint64(merge.Start)), uint64(merge.End))
		data = appendRun(row.AppendKey(data, &merge.NextKey), merge.Output.Main, version)
		data = appendRun(data, merge.Output.Overflow, version)
	}

	data = codec.AppendUint64(codec.AppendUint64(data, m.History.StartIndex), uint64(m.History.StartTimeUs))
	data = codec.AppendUvarint(data, uint64(len(m.History.Intervals)))
	for _, interval := range m.History.Intervals {
		data = codec.AppendUint64(codec.AppendUint64(data, interval.EndIndex), uint64(interval.EndTimeUs))
		data = appendRuns(data, interval.Runs, version)
	}

	if m.Source.Phase != record.SourceUnknown {
		data = record.AppendSourcePosition(codec.AppendUint64(data, sourceMarker), &m.Source)
	}
	if next := &m.NextHeads; next.Index > 0 {
		data = appendRun(row.AppendKey(codec.AppendUint64(data, next.Index), &next.NextKey), next.Run, version)
	}
	return format.End(data, 0)
}

// Decode parses a shard's manifest. The zero Object gives the manifest of an empty shard. Any
// error is a *record.Error with CodeDataCorrupt. The result shares no memory with object.Data.
func Decode(shard record.ShardID, object bucket.Object) (*Manifest, error) {
	if object.ETag == "" && len(object.Data) == 0 {
		return &Manifest{Shard: shard}, nil
	}
	payload, version, err := format.OpenAnyVersion(object.Data)
	if err != nil {
		return nil, record.NewCorruptionError(GetObjectKey(shard), err)
	}
	d := codec.NewDecoder(payload)
	m := &Manifest{
		Shard: record.ShardID(d.ReadUint32()), Epoch: record.Epoch(d.ReadUint32()), Sequence: d.ReadUint64(),
		ETag: object.ETag,
	}
	if version == 1 {
		m.Checkpoint = record.Checkpoint{Position: record.ReadPosition(&d), MaxRequestTimeMs: int64(d.ReadUint64())}
	} else {
		m.Checkpoint = record.ReadCheckpoint(&d)
	}
	m.HorizonMs, m.ErasedIndex, m.Runs = int64(d.ReadUint64()), d.ReadUint64(), readRuns(&d, shard, version)
	if version == 1 {
		m.History.StartIndex = m.Checkpoint.Position.Index
	} else {
		m.ClusterID, m.HeadsIndex, m.Heads = d.ReadString(), d.ReadUint64(), readRun(&d, shard, version)
		m.readMerges(&d, version)
		m.readHistory(&d, version)
		m.readSource(&d)
		m.readNextHeads(&d, version)
	}
	err = d.Finish()
	if err == nil && m.Shard != shard {
		err = fmt.Errorf("the manifest belongs to shard %d", m.Shard)
	}
	if err != nil {
		return nil, record.NewCorruptionError(GetObjectKey(shard), err)
	}
	return m, nil
}

func copyKey(d *codec.Decoder) row.Key { return new(row.ReadKey(d)).Clone() }

func (m *Manifest) readMerges(d *codec.Decoder, version uint8) {
	var previousEnd uint64
	for count := d.ReadCount(); count > 0 && !d.Failed(); count-- {
		start, end := d.ReadUvarint(), d.ReadUvarint()
		if start < previousEnd || end <= start || end > uint64(len(m.Runs)) {
			d.Fail()
		}
		m.Merges = append(m.Merges, Merge{
			int(start), int(end), copyKey(d), Output{readRun(d, m.Shard, version), readRun(d, m.Shard, version)},
		})
		previousEnd = end
	}
}

// sourceMarker precedes a source position. No rewrite has that index.
const sourceMarker = 0

func (m *Manifest) readSource(d *codec.Decoder) {
	if ahead := *d; ahead.ReadUint64() == sourceMarker && !ahead.Failed() {
		*d = ahead
		if m.Source = record.ReadSourcePosition(d); m.Source.Phase == record.SourceUnknown {
			d.Fail()
		}
	}
}

// readNextHeads reads the last section, which is present only during a rewrite of the heads.
func (m *Manifest) readNextHeads(d *codec.Decoder, version uint8) {
	if d.Len() == 0 {
		return
	}
	m.NextHeads = NextHeads{d.ReadUint64(), copyKey(d), readRun(d, m.Shard, version)}
	if m.NextHeads.Index < max(m.HeadsIndex, 1) {
		d.Fail()
	}
}

func (m *Manifest) readHistory(d *codec.Decoder, version uint8) {
	m.History = History{StartIndex: d.ReadUint64(), StartTimeUs: int64(d.ReadUint64())}
	endIndex := m.History.StartIndex
	for count := d.ReadCount(); count > 0 && !d.Failed(); count-- {
		interval := Interval{
			EndIndex: d.ReadUint64(), EndTimeUs: int64(d.ReadUint64()), Runs: readRuns(d, m.Shard, version),
		}
		if interval.EndIndex <= endIndex {
			d.Fail()
		}
		m.History.Intervals, endIndex = append(m.History.Intervals, interval), interval.EndIndex
	}
}
