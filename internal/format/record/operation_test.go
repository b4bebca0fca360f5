package record_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestComputedOperationsAreValidated(t *testing.T) {
	type operations = []record.Operation
	newOperation := func(kind record.OperationKind, key string, value []byte) record.Operation {
		return record.Operation{Kind: kind, Collection: []byte("c"), Key: []byte(key), Value: value}
	}
	add := newOperation(record.OperationAdd, "k", record.NewAddition(1).Encode())
	check, put := newOperation(record.OperationCheck, "k", nil), newOperation(record.OperationPlain, "k", nil)
	longAppend := newOperation(record.OperationAppend, strings.Repeat("p", record.MaxKeyPrefixBytes), nil)
	modify := func(operation record.Operation, change func(*record.Operation)) operations {
		change(&operation)
		return operations{operation}
	}
	for expected, test := range map[string]operations{
		"":                    {put, add, add, longAppend, newOperation(record.OperationAppend, "", nil)},
		"two operations":      {put, add, put},
		"none of if_exists":   {check},
		"check and has a val": modify(check, func(o *record.Operation) { o.Value, o.IfExists = []byte("v"), true }),
		"both if_absent":      modify(add, func(o *record.Operation) { o.IfAbsent, o.IfExists = true, true }),
		"unknown kind":        modify(check, func(o *record.Operation) { o.Kind++ }),
		"malformed arguments": modify(add, func(o *record.Operation) { o.Value = o.Value[1:] }),
		"exceeds max":         modify(add, func(o *record.Operation) { o.Value = record.Addition{Min: 1}.Encode() }),
		"key is empty":        modify(add, func(o *record.Operation) { o.Key = nil }),
		"always new":          modify(longAppend, func(o *record.Operation) { o.IfAbsent = true }),
		"prefix has 469":      modify(longAppend, func(o *record.Operation) { o.Key = append(o.Key, 'p') }),
		"control character":   {newOperation(record.OperationAppend, "\n", nil)},
		"keys and values": slices.Repeat(modify(longAppend, func(o *record.Operation) { o.Value = make([]byte, 20) }),
			record.MaxOperationCount),
		"operations are malformed": {put},
	} {
		header := record.WriteHeader{Account: []byte("alice"), HasComputedOperations: true, OperationCount: len(test)}
		header.ID[6], header.ID[8] = 0x70, 0x80
		encoded := record.AppendWriteHeader(nil, &header)
		for index := range test {
			encoded = record.AppendOperation(encoded, &test[index])
		}
		write, err := record.ParseWrite(encoded)
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseWrite returned %v, expected an error with %q", err, expected)
		}
		// A client must not choose the digest and the results of an entry.
		_, err = record.ParseWrite(write.EncodeResolved(operations{put}, nil))
		if !errors.Is(err, &record.Error{Code: record.CodeInvalidArgument}) {
			t.Errorf("ParseWrite of a resolved write returned %v", err)
		}
	}
}

func TestAppendedKeysSortInCommitOrder(t *testing.T) {
	type appended struct {
		record.Revision
		OperationIndex uint16
	}
	rapid.Check(t, func(t *rapid.T) {
		a, b := rapid.Make[appended]().Draw(t, "a"), rapid.Make[appended]().Draw(t, "b")
		indexA, indexB := int(a.OperationIndex)%record.MaxOperationCount, int(b.OperationIndex)%record.MaxOperationCount
		isBefore := b.Position.IsAfter(a.Position)
		if a.Position == b.Position || rapid.Bool().Draw(t, "isSameWrite") {
			b.Revision, isBefore = a.Revision, indexA < indexB
		}
		keyA := record.FormatAppendedKey(nil, a.Revision, indexA)
		keyB := record.FormatAppendedKey(nil, b.Revision, indexB)
		if bytes.Compare(keyA, keyB) < 0 != isBefore {
			t.Fatalf("the keys %s and %s are out of order", keyA, keyB)
		}
	})
}

func TestSumRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sum := rapid.Int64().Draw(t, "sum")
		d := codec.NewDecoder(record.AppendSum(nil, sum))
		if decoded := record.ReadSum(&d); decoded != sum || d.Finish() != nil {
			t.Fatalf("ReadSum returned %d", decoded)
		}
	})
}
