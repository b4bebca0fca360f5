package heads_test

import (
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/heads"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// An erasure selects tables by their bounds, so an account row outside them would outlive the account's deletion.
func TestContinuedAccountIsWrittenOnlyWithRecord(t *testing.T) {
	revision := record.Position{Epoch: 1, Index: 1}
	for _, isTombstone := range []bool{false, true} {
		builder := table.NewBuilder(table.ID{}, 4096, 0)
		writer := heads.NewWriter(builder)
		writer.AddContinuedAccount(&row.Row{Key: row.Key{Account: []byte("alice")}, Revision: revision})
		writer.Add(&row.Row{
			Key: row.Key{Account: []byte("alice"), Collection: []byte("posts"), Name: []byte("1")}, Revision: revision,
			IsTombstone: isTombstone,
		})
		writer.Add(&row.Row{Key: row.Key{Account: []byte("bob")}, Revision: revision})
		writer.Finish()
		info, object := builder.Finish()
		metadata, err := table.ParseMetadata(info, object[info.DataBytes:][:info.MetadataBytes])
		if err != nil {
			t.Fatal(err)
		}
		isPresent, isCovered := metadata.FindAccount([]byte("alice"), new(row.Row)), info.CoversAccount([]byte("alice"))
		if isPresent == isTombstone || isCovered != isPresent {
			t.Errorf("with isTombstone %v, the account has isPresent %v and isCovered %v",
				isTombstone, isPresent, isCovered)
		}
	}
}
