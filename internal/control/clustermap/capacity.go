package clustermap

import "github.com/wuhollow/qshard/internal/format/codec"

const (
	// TypicalWeight is the weight of the median node. Weights are from 1 to MaxWeight.
	TypicalWeight = 100
	MaxWeight     = 100 * TypicalWeight
	// ResourceCount is the length of Capacity.ListResources.
	ResourceCount = 3
)

// Capacity is what a process may use. The zero value is unknown, as with cluster version 4.
type Capacity struct {
	ProcessorCount, MemoryBytes, DiskBytes int64
	// Weight, unless 0, replaces the one that the resources imply.
	Weight int
}

// IsKnown reports whether the resources are set. Only DiskBytes can then be 0.
func (c Capacity) IsKnown() bool { return c.ProcessorCount > 0 }

// ListResources returns the resources in a fixed order.
func (c Capacity) ListResources() [ResourceCount]int64 {
	return [...]int64{c.ProcessorCount, c.MemoryBytes, c.DiskBytes}
}

func appendCapacity(dst []byte, capacity Capacity) []byte {
	for _, amount := range capacity.ListResources() {
		dst = codec.AppendUvarint(dst, uint64(amount))
	}
	return codec.AppendUvarint(dst, uint64(capacity.Weight))
}

func readCapacity(d *codec.Decoder) Capacity {
	readAmount := func() int64 { return max(int64(d.ReadUvarint()), 0) }
	return Capacity{readAmount(), readAmount(), readAmount(), readWeight(d, 0)}
}

func readWeight(d *codec.Decoder, minWeight uint64) int {
	weight := d.ReadUvarint()
	if weight < minWeight || weight > MaxWeight {
		d.Fail()
	}
	return int(weight)
}
