package table

import "github.com/wuhollow/qshard/internal/format/codec"

// Most runs lack a given key, and many an account. Parse takes several times as long as reading a partition from the
// page cache, so a reader first asks the stored bytes.

// EmptyPartition has no account, and its filter passes no key.
var EmptyPartition = &Partition{filter: make(filter, filterGroupBytes)}

// StoredPartition is the bytes at a location from the table's Root. Its methods return false if those are damaged.
type StoredPartition struct {
	Info     *Info
	Location Location
	Stored   []byte
}

func (p *StoredPartition) split() (accounts directory, keys filter, isValid bool) {
	if p.Info.IsVersion1() || p.Info.ID.computeChecksum(p.Location.Offset, p.Stored) != p.Location.Checksum {
		return directory{}, nil, false
	}
	d := codec.NewDecoder(p.Stored)
	accounts.hasSummaries = d.ReadBool()
	new(Index).locateStripes(p.Info, &d)
	d.ReadBytes()
	restarts, err := parseOffsetArray(d.ReadBytes())
	accounts.restarts, keys = restarts, d.ReadBytes()
	return accounts, keys, err == nil && d.Finish() == nil && len(keys)%filterGroupBytes == 0
}

// LacksKey reports whether Partition.MayContain would return false.
func (p *StoredPartition) LacksKey(keyHash uint64) bool {
	_, keys, isValid := p.split()
	return isValid && !keys.mayContain(keyHash)
}

// LacksAccount reports whether Partition.FindAccount would return false.
func (p *StoredPartition) LacksAccount(name []byte) bool {
	accounts, _, isValid := p.split()
	return isValid && !accounts.findFromRestart(name, new(Account))
}
