package settings

import (
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// maxAcceptedCount bounds a Record's accepted flags of one setting.
const maxAcceptedCount = 32

// Record is the settings in a cluster map. In the zero Record, which maps before cluster version 5 have, each node's
// own flags apply. A Record is immutable. See journal/decisions/cluster-settings.md.
type Record struct {
	Values
	// Revision is 1 in the first Record, and rises with each Change.
	Revision uint64
	// MaxErasureDelay is the highest ErasureDelay that has been in force on any node.
	MaxErasureDelay time.Duration
	// accepted has each value that a setting has had, and each flag with which a member has run, the oldest first.
	// A node may start with those, so that an outdated unit file never keeps a cluster from restarting.
	accepted []flag
}

// flag has a canonical text.
type flag struct{ name, text string }

// NewRecord returns the first Record, with the safest value that any node has for each setting, or else its default.
func NewRecord(nodeFlags ...Assignments) Record {
	r := Record{Values: GetDefaults(), Revision: 1}
	for _, d := range definitions {
		isAssigned := false
		for _, flags := range nodeFlags {
			if next := r.Values; d.assign(&next, flags) && (!isAssigned || d.isSafer(next, r.Values)) {
				r.Values, isAssigned = next, true
			}
		}
	}
	r = r.Accept(r.Format())
	for _, flags := range nodeFlags {
		r = r.Accept(flags)
	}
	return r
}

// IsSet reports whether the Record overrides the nodes' flags.
func (r Record) IsSet() bool { return r.Revision > 0 }

// Resolve returns the Record in force on a node with the given flags.
func (r Record) Resolve(flags Assignments) Record {
	if !r.IsSet() {
		r.Values = GetDefaults().Apply(flags)
		r.MaxErasureDelay = r.ErasureDelay
	}
	return r
}

// Change returns the next revision, with changes applied.
func (r Record) Change(changes Assignments) Record {
	r.Values, r.Revision = r.Apply(changes), r.Revision+1
	return r.Accept(changes)
}

// Accept returns r with the same Values, in which CheckFlags passes flags.
func (r Record) Accept(flags Assignments) Record {
	for _, added := range r.listConflicts(flags) {
		r.accepted = append(slices.Clone(r.accepted), added)
		var indexes []int
		for index, other := range r.accepted {
			if other.name == added.name {
				indexes = append(indexes, index)
			}
		}
		if len(indexes) > maxAcceptedCount {
			// The oldest values are the likeliest in a unit file that nobody updates, and the newest in any other.
			dropped := indexes[maxAcceptedCount/2]
			r.accepted = slices.Delete(r.accepted, dropped, dropped+1)
		}
	}
	r.MaxErasureDelay = max(r.MaxErasureDelay, r.Apply(flags).ErasureDelay)
	return r
}

func (r Record) listConflicts(flags Assignments) (conflicts []flag) {
	for _, d := range definitions {
		var values Values
		if d.assign(&values, flags) && !slices.Contains(r.accepted, flag{d.name, d.format(values)}) {
			conflicts = append(conflicts, flag{d.name, d.format(values)})
		}
	}
	return conflicts
}

// CheckFlags refuses a flag with a value that the cluster has never had. Its operator expects an effect.
func (r Record) CheckFlags(flags Assignments) error {
	conflicts := r.listConflicts(flags)
	if !r.IsSet() || len(conflicts) == 0 {
		return nil
	}
	name, text := conflicts[0].name, conflicts[0].text
	return fmt.Errorf("--%s is %s, but the cluster has %s: start the node without the flag, "+
		"and change the cluster with 'qshard settings %[1]s=%[2]s'", name, text, r.Format()[name])
}

// Append adds the stored form of r to dst. It names the settings, so a new one needs no new layout.
func (r Record) Append(dst []byte) []byte {
	dst = codec.AppendUvarint(dst, r.Revision)
	if !r.IsSet() {
		return dst
	}
	current, texts := make([]flag, 0, len(definitions)), r.Format()
	for _, d := range definitions {
		if text, isPresent := texts[d.name]; isPresent {
			current = append(current, flag{d.name, text})
		}
	}
	return appendFlags(appendFlags(codec.AppendUint64(dst, uint64(r.MaxErasureDelay)), current), r.accepted)
}

func appendFlags(dst []byte, flags []flag) []byte {
	dst = codec.AppendUvarint(dst, uint64(len(flags)))
	for _, f := range flags {
		dst = codec.AppendBytes(codec.AppendBytes(dst, f.name), f.text)
	}
	return dst
}

// Read is the inverse of Record.Append. An absent setting has its default, and an unknown one fails d.
func Read(d *codec.Decoder) Record {
	r := Record{Revision: d.ReadUvarint()}
	if !r.IsSet() {
		return r
	}
	r.MaxErasureDelay = time.Duration(d.ReadUint64())
	current := Assignments{}
	for _, f := range readFlags(d) {
		current[f.name] = f.text
	}
	if current.Validate() != nil {
		d.Fail()
	}
	r.Values, r.accepted = GetDefaults().Apply(current), readFlags(d)
	return r
}

func readFlags(d *codec.Decoder) (flags []flag) {
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		flags = append(flags, flag{d.ReadString(), d.ReadString()})
	}
	return flags
}
