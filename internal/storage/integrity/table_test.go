package integrity

import (
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/task"
)

func TestFirstExpiryIsRequiredOnlyOfFormatThatStoresIt(t *testing.T) {
	for version, isIntact := range map[int]bool{table.Version3: true, table.Version4: false} {
		builder := table.NewBuilder(table.ID{Epoch: 1, Number: 1}, 4096, 0)
		builder.SetVersion(version)
		next := row.Row{Key: row.Key{Account: []byte("alice")}, Revision: record.Position{Epoch: 1, Index: 1}}
		builder.Add(&next)
		next.Collection, next.Name, next.ExpiresAtMs = []byte("sessions"), []byte("1"), 1000
		builder.Add(&next)
		info, data := builder.Finish()
		info.FirstExpiryMs = 0
		err := VerifyDownloadedTable(t.Context(), bucket.Client{Runtime: task.Goroutines{}}, info, next.Revision, data)
		if (err == nil) != isIntact {
			t.Errorf("a table of version %v without a first expiry gave %v", version, err)
		}
	}
}
