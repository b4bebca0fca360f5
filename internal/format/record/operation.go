package record

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// OperationKind selects what an Operation does. All kinds but OperationPlain need cluster version 5, and exist only
// in requests: the owner resolves them into puts before it logs the write.
type OperationKind uint8

const (
	// OperationPlain is a put or a delete.
	OperationPlain OperationKind = iota
	// OperationAdd adds to an integer. Its Value is an encoded Addition.
	OperationAdd
	// OperationAppend is a put under the key of FormatAppendedKey. Its Key is the prefix, and may be empty.
	OperationAppend
	// OperationCheck only has a condition. Its Value is empty.
	OperationCheck
)

// Addition is the argument of an OperationAdd. Min and Max are inclusive bounds of the sum.
type Addition struct{ Delta, Min, Max int64 }

const additionBytes = 24

// Encode returns the Value of an OperationAdd.
func (a Addition) Encode() []byte {
	encoded := codec.AppendUint64(make([]byte, 0, additionBytes), uint64(a.Delta))
	return codec.AppendUint64(codec.AppendUint64(encoded, uint64(a.Min)), uint64(a.Max))
}

// NewAddition returns an Addition without bounds.
func NewAddition(delta int64) Addition { return Addition{delta, math.MinInt64, math.MaxInt64} }

// GetAddition returns the argument of an OperationAdd.
func (o *Operation) GetAddition() Addition {
	d := codec.NewDecoder(o.Value)
	return Addition{int64(d.ReadUint64()), int64(d.ReadUint64()), int64(d.ReadUint64())}
}

// ComputeSum returns value + Delta, unless that overflows or is out of bounds.
func (a Addition) ComputeSum(value int64) (sum int64, isValid bool) {
	sum = value + a.Delta
	return sum, sum > value == (a.Delta > 0) && a.Min <= sum && sum <= a.Max
}

// maxIntegerBytes is the length of math.MinInt64 as text.
const maxIntegerBytes = 20

// ParseInteger decodes the value of a counter. It accepts only the text that strconv.FormatInt returns.
func ParseInteger(value []byte) (integer int64, isValid bool) {
	if len(value) > maxIntegerBytes {
		return 0, false
	}
	var buffer [maxIntegerBytes]byte
	integer, err := strconv.ParseInt(string(value), 10, 64)
	return integer, err == nil && string(strconv.AppendInt(buffer[:0], integer, 10)) == string(value)
}

const (
	// operationIndexBytes is the number of decimal digits of MaxOperationCount-1.
	operationIndexBytes = 4
	appendedSuffixBytes = MaxRevisionBytes + operationIndexBytes
	// MaxKeyPrefixBytes bounds the Key of an OperationAppend.
	MaxKeyPrefixBytes = MaxKeyBytes - appendedSuffixBytes
)

// FormatAppendedKey returns the key of the OperationAppend at operationIndex of the write with revision. The keys of
// one prefix sort in commit order, because a revision begins with its position at a fixed width.
func FormatAppendedKey(prefix []byte, revision Revision, operationIndex int) []byte {
	key := append(make([]byte, 0, len(prefix)+appendedSuffixBytes), prefix...)
	return AppendKeySuffix(key, revision, operationIndex)
}

// AppendKeySuffix appends what FormatAppendedKey adds to its prefix.
func AppendKeySuffix(dst []byte, revision Revision, operationIndex int) []byte {
	key := AppendRevision(dst, revision)
	for divisor := MaxOperationCount / 10; divisor > 0; divisor /= 10 {
		key = append(key, '0'+byte(operationIndex/divisor%10))
	}
	return key
}

// GetAppendedKeyEnd returns a name that follows all results of FormatAppendedKey for prefix.
func GetAppendedKeyEnd(prefix []byte) []byte { return slices.Concat(prefix, []byte{'f' + 1}) }

// appendedSuffix requires a log index below 2^40, as every real one is, so that few other keys have its form.
var appendedSuffix = regexp.MustCompile(`^[0-9a-f]{8}0{6}[0-9a-f]{10}([0-9a-f]{16})?[0-9]{4}$`)

// IsAppendedKey reports whether key can be a result of FormatAppendedKey for prefix.
func IsAppendedKey(prefix, key []byte) bool {
	suffix, hasPrefix := bytes.CutPrefix(key, prefix)
	// 16 further digits of a longer prefix and a suffix without a timeline can pass for a suffix with one. The reverse
	// needs a timeline, which is a hash, that begins with six zeros.
	const timelineDigitCount = 16
	return hasPrefix && appendedSuffix.Match(suffix) && !appendedSuffix.Match(suffix[timelineDigitCount:])
}

// AppendSum appends the result of an OperationAdd. The results of a write are those of its adds, in order.
func AppendSum(results []byte, sum int64) []byte { return binary.AppendVarint(results, sum) }

// ReadSum is the inverse of AppendSum.
func ReadSum(d *codec.Decoder) int64 {
	zigzag := d.ReadUvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// NeedsResolution reports whether the operation requires WriteHeader.HasComputedOperations.
func (o *Operation) NeedsResolution() bool {
	return o.Kind != OperationPlain || o.IfExists || o.HasExpiry()
}

// HasCondition reports whether the request names a condition for the operation.
func (o *Operation) HasCondition() bool { return o.IfAbsent || o.IfExists || o.HasIfRevision }

// validateComputed checks an operation that satisfies NeedsResolution.
func (o *Operation) validateComputed(index int) error {
	problem := o.describeExpiryProblem()
	switch addition := o.GetAddition(); {
	case problem != "":
	case o.IfExists && o.IfAbsent:
		problem = "has both if_absent and if_exists"
	case o.Kind > OperationCheck, o.Kind != OperationPlain && o.Delete:
		problem = "has an unknown kind"
	case o.Kind == OperationAdd && len(o.Value) != additionBytes:
		problem = "is an add with malformed arguments"
	case o.Kind == OperationAdd && addition.Min > addition.Max:
		problem = fmt.Sprintf("has min %d, which exceeds max %d", addition.Min, addition.Max)
	case o.Kind == OperationAppend && o.HasCondition():
		problem = "is an append and has a condition, but its key is always new"
	case o.Kind == OperationCheck && len(o.Value) > 0:
		problem = "is a check and has a value"
	case o.Kind == OperationCheck && !o.HasCondition():
		problem = "is a check and has none of if_exists, if_absent and if_revision"
	default:
		return nil
	}
	return Errorf(CodeInvalidArgument, "operation %d %s", index, problem)
}

func validateKeyPrefix(prefix []byte) error {
	if len(prefix) == 0 || string(prefix) == "." || string(prefix) == ".." {
		return nil
	}
	return ValidateName("key prefix", prefix, MaxKeyPrefixBytes)
}

// DescribeRejection returns the error of a write whose operationIndex, or whose account for NoOperation, has failed.
// It depends only on the request, because the log keeps no cause that a retry could be given.
func (w *Write) DescribeRejection(operationIndex int) *Error {
	failure := NewConditionError(operationIndex)
	if operationIndex == NoOperation && w.IfAccountExists && !w.HasIfAccountRevision {
		failure.Message = "the account does not exist, which if_account_exists requires"
	}
	if !w.HasComputedOperations {
		return failure
	}
	for index, operation := range w.Operations() {
		if index == operationIndex && operation.Kind == OperationAppend {
			failure.Message = fmt.Sprintf("the key that operation %d would append does not follow the existing keys "+
				"of its prefix, which an import has copied from another log: use a new prefix", index)
		} else if index == operationIndex && operation.Kind == OperationAdd {
			failure.Message = operation.describeFailedAdd(index)
		}
	}
	return failure
}

// NewAddError returns the error of the add at index, whose record is no counter or whose sum is out of bounds.
// It names no stored value, since the caller may lack the permission to read.
func (o *Operation) NewAddError(index int, isNotInteger bool) *Error {
	failure, addition := NewConditionError(index), o.GetAddition()
	cause := fmt.Sprintf("the sum is not from %d to %d", addition.Min, addition.Max)
	if isNotInteger {
		cause = "the value is no decimal integer"
	}
	failure.Message = fmt.Sprintf("operation %d cannot add %d: %s", index, addition.Delta, cause)
	return failure
}

func (o *Operation) describeFailedAdd(index int) string {
	addition := o.GetAddition()
	message := fmt.Sprintf(
		"operation %d cannot add %d: the value is no decimal integer, or the sum is not from %d to %d",
		index, addition.Delta, addition.Min, addition.Max)
	if o.HasCondition() {
		message += ", or the condition does not hold"
	}
	return message
}

// Origin is what a resolved write keeps of its request, so that any later owner answers a retry as the first did.
type Origin struct {
	// Digest is ComputeV4Digest of the request.
	Digest uint32
	// Results follows the revision in the reply. See AppendSum.
	Results []byte
}

func readOrigin(d *codec.Decoder) Origin { return Origin{d.ReadUint32(), d.ReadBytes()} }

// GetOrigin returns the Origin of a write with IsResolved. It aliases the write.
func (w *Write) GetOrigin() Origin {
	d := codec.NewDecoder(w.Encoded[len(w.ID)+1:])
	d.ReadBytes()
	return readOrigin(&d)
}

// EncodeResolved returns the write that the log holds for the request w. operations are puts and deletes of
// distinct keys, without conditions.
func (w *Write) EncodeResolved(operations []Operation, results []byte) []byte {
	encoded := w.BeginResolved(len(operations), results)
	for index := range operations {
		encoded = AppendOperation(encoded, &operations[index])
	}
	return encoded
}

// BeginResolved is EncodeResolved for a caller that appends operationCount operations itself.
func (w *Write) BeginResolved(operationCount int, results []byte) []byte {
	encoded := make([]byte, 0, len(w.Encoded)+len(results)+appendedSuffixBytes*operationCount)
	encoded = w.appendResolvedHeader(encoded, Origin{w.ComputeV4Digest(), results}, w.DeleteAccount)
	return codec.AppendUvarint(encoded, uint64(operationCount))
}

// appendResolvedHeader appends what precedes the operation count in a resolved write with the ID and account of w.
func (w *Write) appendResolvedHeader(dst []byte, origin Origin, isDeletion bool) []byte {
	dst = append(append(dst, w.ID[:]...), flagResolved|encodeFlag(isDeletion, flagDelete))
	return codec.AppendBytes(codec.AppendUint32(codec.AppendBytes(dst, w.Account), origin.Digest), origin.Results)
}

// NeedsResolution reports whether the owner logs another write than the request.
func (h *WriteHeader) NeedsResolution() bool { return h.HasComputedOperations || h.IfAccountExists }

// HasResults reports whether the reply to the request can have more than a revision. See Write.EncodeForStandby.
func (w *Write) HasResults() bool {
	return w.HasOperation(OperationAdd) || w.HasOperation(OperationAppend)
}

// HasOperation reports whether the request has an operation of kind.
func (w *Write) HasOperation(kind OperationKind) bool {
	for _, operation := range w.Operations() {
		if operation.Kind == kind {
			return true
		}
	}
	return false
}
