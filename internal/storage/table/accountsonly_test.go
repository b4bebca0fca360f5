package table

import (
	"fmt"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// A checkpoint of account deletions has partitions before it is known whether any block follows.
func TestTableOfOnlyAccountsHasSeveralPartitions(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version int) {
		const accountCount = 1000
		builder := newTestBuilder(1200, version)
		for index := range accountCount {
			builder.Add(&row.Row{
				Key: row.Key{Account: fmt.Appendf(nil, "%05d", index)}, Revision: record.Position{Epoch: 1, Index: 1},
			})
		}
		info, object := builder.Finish()
		metadata, err := ParseMetadata(info, object[info.DataBytes:][:info.MetadataBytes])
		if err != nil {
			t.Fatal(err)
		}
		accounts, count := metadata.IterateAccounts(&row.Everything), 0
		for next, _ := accounts.Next(); next != nil; next, _ = accounts.Next() {
			count++
		}
		if count != accountCount {
			t.Errorf("the table has %d accounts, expected %d", count, accountCount)
		}
	})
}
