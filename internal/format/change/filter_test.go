package change

import (
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
)

func TestFilterSelectsAccountsCollectionsAndDeletions(t *testing.T) {
	filter, err := NewFilter("al", []string{"posts", "likes"})
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		account               string
		deletesAccount        bool
		collections, expected []string
		isSelected            bool
	}{
		{"alice", false, []string{"likes", "drafts", "posts"}, []string{"likes", "posts"}, true},
		{"al", false, []string{"posts"}, []string{"posts"}, true},
		{"alice", true, nil, nil, true},
		{"alice", false, []string{"drafts"}, nil, false},
		{"a", false, []string{"posts"}, nil, false},
		{"bob", false, []string{"posts"}, nil, false},
		{"bob", true, nil, nil, false},
	} {
		encoded := record.AppendWriteHeader(nil, &record.WriteHeader{
			Account: []byte(test.account), DeleteAccount: test.deletesAccount, OperationCount: len(test.collections),
		})
		for _, collection := range test.collections {
			operation := record.Operation{Collection: []byte(collection), Key: []byte("k")}
			encoded = record.AppendOperation(encoded, &operation)
		}
		write := record.ViewWrite(encoded)
		if isSelected := filter.SelectsWrite(&write); isSelected != test.isSelected {
			t.Errorf("%+v: SelectsWrite returned %v", test, isSelected)
		} else if isSelected {
			selection := record.ViewWrite(filter.EncodeSelection(&write))
			var actual []string
			for _, operation := range selection.Operations() {
				actual = append(actual, string(operation.Collection))
			}
			if !slices.Equal(actual, test.expected) || selection.DeleteAccount != test.deletesAccount {
				t.Errorf("%+v: the selection has %q and DeleteAccount=%v", test, actual, selection.DeleteAccount)
			}
		}
	}
}
