package record

import "github.com/wuhollow/qshard/internal/format/codec"

// Difference is the Row.Value of a QueryDifference: how a key differs from its state at a past time.
type Difference struct {
	ExistedThen, ExistsNow bool
	// HasExpiryNow says that the present record expires, or has expired and awaits its delete.
	HasExpiryNow bool
	PastValue    []byte
}

// presentWithExpiry is the byte of ExistsNow with HasExpiryNow. Earlier clients read any nonzero byte as true.
const presentWithExpiry = 2

// AppendDifference appends the encoding of difference.
func AppendDifference(dst []byte, difference Difference) []byte {
	dst = codec.AppendBool(dst, difference.ExistedThen)
	if difference.HasExpiryNow {
		dst = append(dst, presentWithExpiry)
	} else {
		dst = codec.AppendBool(dst, difference.ExistsNow)
	}
	return append(dst, difference.PastValue...)
}

// ParseDifference is the inverse of AppendDifference. The value aliases encoded.
func ParseDifference(encoded []byte) (Difference, error) {
	d := codec.NewDecoder(encoded)
	existedThen, present := d.ReadBool(), d.ReadUint8()
	difference := Difference{existedThen, present != 0, present == presentWithExpiry, d.ReadRest()}
	return difference, d.Finish()
}
