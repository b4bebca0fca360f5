package record

import "github.com/wuhollow/qshard/internal/format/codec"

// Difference is the Row.Value of a QueryDifference: how a key differs from its state at a past time.
type Difference struct {
	ExistedThen, ExistsNow bool
	PastValue              []byte
}

// AppendDifference appends the encoding of difference.
func AppendDifference(dst []byte, difference Difference) []byte {
	return append(codec.AppendBool(codec.AppendBool(dst, difference.ExistedThen), difference.ExistsNow),
		difference.PastValue...)
}

// ParseDifference is the inverse of AppendDifference. The value aliases encoded.
func ParseDifference(encoded []byte) (Difference, error) {
	d := codec.NewDecoder(encoded)
	difference := Difference{ExistedThen: d.ReadBool(), ExistsNow: d.ReadBool(), PastValue: d.ReadRest()}
	return difference, d.Finish()
}
