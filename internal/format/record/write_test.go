package record_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/wuhollow/qshard/internal/format/record"
)

// exampleID is the UUIDv7 example of RFC 9562.
var exampleID = record.RequestID{
	0x01, 0x7f, 0x22, 0xe2, 0x79, 0xb0, 0x7c, 0xc3, 0x98, 0xc4, 0xdc, 0x0c, 0x0c, 0x07, 0x39, 0x8f,
}

func encodeWrite(header record.WriteHeader, operations ...record.Operation) []byte {
	header.OperationCount = len(operations)
	encoded := record.AppendWriteHeader(nil, &header)
	for index := range operations {
		encoded = record.AppendOperation(encoded, &operations[index])
	}
	return encoded
}

func collectOperations(write *record.Write) (operations []record.Operation) {
	for _, operation := range write.Operations() {
		operations = append(operations, operation)
	}
	return operations
}

func makePuts(count, valueBytes int) (operations []record.Operation) {
	for index := range count {
		operations = append(operations, record.Operation{
			Collection: []byte("c"), Key: fmt.Append(nil, index), Value: make([]byte, valueBytes),
		})
	}
	return operations
}

func getCode(err error) record.Code {
	if err == nil {
		return record.CodeOK
	}
	if failure, ok := errors.AsType[*record.Error](err); ok {
		return failure.Code
	}
	return record.CodeCount
}

// expectSame compares printed forms, in which nil and empty slices are equal.
func expectSame(t rapid.TB, actual, expected any) {
	t.Helper()
	actualText, expectedText := fmt.Sprintf("%+v", actual), fmt.Sprintf("%+v", expected)
	if actualText != expectedText {
		t.Fatalf("got %s, expected %s", actualText, expectedText)
	}
}

var (
	positions = rapid.Make[record.Position]()
	names     = rapid.Map(rapid.StringMatching(`[a-z/%é😀][ -~]{0,20}`), func(name string) []byte {
		return []byte(name)
	})
	values = rapid.SliceOf(rapid.Byte())
)

func drawOperation(t *rapid.T) record.Operation {
	operation := record.Operation{
		Collection: names.Draw(t, "collection"), Key: names.Draw(t, "key"), Delete: rapid.Bool().Draw(t, "delete"),
	}
	if !operation.Delete {
		operation.Value = values.Draw(t, "value")
	}
	operation.HasIfRevision = rapid.Bool().Draw(t, "hasIfRevision")
	if operation.HasIfRevision {
		operation.IfRevision = positions.Draw(t, "ifRevision")
	} else {
		operation.IfAbsent = rapid.Bool().Draw(t, "ifAbsent")
	}
	return operation
}

func TestWriteRoundTripsAndOtherLengthsFail(t *testing.T) {
	getName := func(operation record.Operation) string {
		return string(operation.Collection) + "\x00" + string(operation.Key)
	}
	rapid.Check(t, func(t *rapid.T) {
		operations := rapid.SliceOfNDistinct(rapid.Custom(drawOperation), 0, 5, getName).Draw(t, "operations")
		header := record.WriteHeader{
			ID: exampleID, Account: names.Draw(t, "account"), DeleteAccount: len(operations) == 0,
			OperationCount: len(operations),
		}
		header.HasIfAccountRevision = rapid.Bool().Draw(t, "hasCondition")
		if header.HasIfAccountRevision {
			header.IfAccountRevision = positions.Draw(t, "condition")
		}
		encoded := encodeWrite(header, operations...)
		write, err := record.ParseWrite(encoded)
		expectSame(t, []any{write.WriteHeader, collectOperations(&write), err}, []any{header, operations, nil})
		for size := range len(encoded) + 2 {
			_, err := record.ParseWrite(append(encoded, 0)[:size])
			if size != len(encoded) && getCode(err) != record.CodeInvalidArgument {
				t.Fatalf("%d of %d bytes gave error %v", size, len(encoded), err)
			}
		}
	})
}

func TestWriteEncodingIsStable(t *testing.T) {
	encoded := encodeWrite(
		record.WriteHeader{
			ID: exampleID, Account: []byte("a"), HasIfAccountRevision: true,
			IfAccountRevision: record.Position{Epoch: 1, Index: 2},
		},
		record.Operation{Collection: []byte("c"), Key: []byte("k"), Value: []byte("v"), IfAbsent: true},
		record.Operation{Collection: []byte("c"), Key: []byte("l"), Delete: true},
	)
	expectSame(t, hex.EncodeToString(encoded),
		"017f22e279b07cc398c4dc0c0c07398f"+"02"+"0161"+"010000000200000000000000"+"02"+"040163016b0176"+"010163016c")
	expectSame(t, exampleID.TimeMs(), 1645557742000)
}

func TestWriteLimits(t *testing.T) {
	header := record.WriteHeader{ID: exampleID, Account: []byte("alice")}
	put := makePuts(1, 0)[0]
	for name, test := range map[string]struct {
		encoded  []byte
		expected record.Code
	}{
		"most operations":     {encodeWrite(header, makePuts(record.MaxOperationCount, 0)...), record.CodeOK},
		"too many operations": {encodeWrite(header, makePuts(record.MaxOperationCount+1, 0)...), record.CodeTooLarge},
		"largest write":       {encodeWrite(header, makePuts(4, record.MaxValueBytes)...), record.CodeOK},
		"too large value":     {encodeWrite(header, makePuts(1, record.MaxValueBytes+1)...), record.CodeTooLarge},
		"too large write": {
			encodeWrite(header, makePuts(5, record.MaxWriteValueBytes/5+1)...), record.CodeTooLarge,
		},
		"no operations": {encodeWrite(header), record.CodeInvalidArgument},
		"duplicate key": {encodeWrite(header, append(makePuts(3, 0), put)...), record.CodeInvalidArgument},
		"same key elsewhere": {
			encodeWrite(header, put, record.Operation{Collection: []byte("d"), Key: put.Key}), record.CodeOK,
		},
		"empty key": {encodeWrite(header, record.Operation{Collection: []byte("c")}), record.CodeInvalidArgument},
		"both conditions": {
			encodeWrite(header, record.Operation{
				Collection: []byte("c"), Key: []byte("k"), IfAbsent: true, HasIfRevision: true,
			}), record.CodeInvalidArgument,
		},
		"no UUIDv7": {
			encodeWrite(record.WriteHeader{Account: header.Account}, put), record.CodeInvalidArgument,
		},
		"deletion with operations": {
			encodeWrite(record.WriteHeader{ID: exampleID, Account: header.Account, DeleteAccount: true}, put),
			record.CodeInvalidArgument,
		},
	} {
		if _, err := record.ParseWrite(test.encoded); getCode(err) != test.expected {
			t.Errorf("%s: error is %v, expected %s", name, err, test.expected)
		}
	}
}

func TestNames(t *testing.T) {
	for expected, candidates := range map[record.Code][]string{
		record.CodeOK: {
			"a", "...", " ", "a/b", "%2F", "\ufffd", "😀", strings.Repeat("é", record.MaxKeyBytes/2),
		},
		record.CodeInvalidArgument: {
			"", ".", "..", "a\x00", "a\n", "\x7f", "\u0085", "\xff", "\xed\xa0\x80", "\xc0\xaf", "é"[:1],
		},
		record.CodeTooLarge: {strings.Repeat("é", record.MaxKeyBytes/2) + "a"},
	} {
		for _, name := range candidates {
			if err := record.ValidateKey([]byte(name)); getCode(err) != expected {
				t.Errorf("key %q gave error %v, expected %s", name, err, expected)
			}
		}
	}
}

func TestDigestCoversAllButTheRequestID(t *testing.T) {
	encoded := encodeWrite(record.WriteHeader{ID: exampleID, Account: []byte("alice")}, makePuts(1, 3)...)
	original := record.ViewWrite(encoded)
	for index := range encoded {
		changed := record.Write{Encoded: slices.Clone(encoded)}
		changed.Encoded[index]++
		if isSame := changed.Digest() == original.Digest(); isSame != (index < len(exampleID)) {
			t.Errorf("after a change of byte %d, equality of the digests is %t", index, isSame)
		}
	}
}

func FuzzParseWrite(f *testing.F) {
	f.Add(encodeWrite(record.WriteHeader{
		ID: exampleID, Account: []byte("alice"), HasIfAccountRevision: true,
	}, makePuts(2, 3)...))
	f.Add(encodeWrite(record.WriteHeader{ID: exampleID, Account: []byte("alice"), DeleteAccount: true}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		write, err := record.ParseWrite(encoded)
		if err != nil {
			if code := getCode(err); code != record.CodeInvalidArgument && code != record.CodeTooLarge {
				t.Fatalf("error is %v, expected invalid_argument or too_large", err)
			}
			return
		}
		again, err := record.ParseWrite(encodeWrite(write.WriteHeader, collectOperations(&write)...))
		expectSame(t, []any{again.WriteHeader, collectOperations(&again), err},
			[]any{write.WriteHeader, collectOperations(&write), nil})
	})
}

func TestValidateNameChecksEachByteAtEachOffset(t *testing.T) {
	for _, filler := range []string{" ", "~"} {
		for offset := range 17 {
			for value := range 256 {
				name := bytes.Repeat([]byte(filler), 17)
				name[offset] = byte(value)
				if err := record.ValidateName("name", name, len(name)); (err == nil) != (' ' <= value && value <= '~') {
					t.Errorf("%q has the error %v", name, err)
				}
			}
		}
	}
}
