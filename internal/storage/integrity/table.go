package integrity

import (
	"bytes"
	"context"
	"fmt"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// verifyChunkBytes is about the most that VerifyTable reads at once.
const verifyChunkBytes = 4 << 20

// downloadedObject answers the ranged GETs of one object from memory.
type downloadedObject struct {
	bucket.Store
	key  string
	data []byte
}

// Get implements bucket.Store.
func (o downloadedObject) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	if key != o.key {
		return o.Store.Get(ctx, key, byteRange)
	}
	rest := o.data[min(byteRange.Offset, int64(len(o.data))):]
	data := bucket.Allocate(ctx, min(int(byteRange.Length), len(rest)))
	copy(data, rest)
	return bucket.Object{Data: data}, nil
}

// DownloadTable reads all of a table with one GET, and checks only its size. A missing one gives bucket.ErrNotFound.
func DownloadTable(ctx context.Context, client bucket.Client, info *table.Info) (bucket.Object, error) {
	key := info.ID.ObjectKey()
	object, err := client.Get(ctx, key, bucket.Range{Length: info.SizeBytes() + 1})
	if err == nil && int64(len(object.Data)) != info.SizeBytes() {
		err = record.NewCorruptionError(key,
			fmt.Errorf("its size differs from the manifest's %d bytes", info.SizeBytes()))
	}
	return object, err
}

// VerifyDownloadedTable is VerifyTable for the data of DownloadTable.
func VerifyDownloadedTable(
	ctx context.Context, client bucket.Client, info *table.Info, checkpoint record.Position, data []byte,
) error {
	client.Store = downloadedObject{client.Store, info.ID.ObjectKey(), data}
	return VerifyTable(ctx, client, info, checkpoint)
}

// VerifyTable checks the checksums, and that the rows agree with the metadata and the manifest.
func VerifyTable(ctx context.Context, client bucket.Client, info *table.Info, checkpoint record.Position) error {
	source := reader.NewSource(ctx, client, nil, nil)
	loaded, err := source.LoadMetadata(info)
	if err != nil {
		return err
	}
	metadata, rowCount := loaded[0], int64(0)
	var previous row.Key
	var account row.Row
	for rows := source.StreamRows(metadata, verifyChunkBytes); ; {
		next, err := rows.Next()
		if err != nil {
			return err
		}
		if next == nil {
			break
		}
		if problem := describeRowProblem(metadata, next, &previous, &account, checkpoint); problem != "" {
			return record.NewCorruptionError(info.ID.ObjectKey(),
				fmt.Errorf("the row with revision %s %s", next.Revision, problem))
		}
		previous.Set(&next.Key)
		if !next.IsRequest() {
			rowCount++
		}
	}
	if rowCount != info.RowCount {
		return record.NewCorruptionError(info.ID.ObjectKey(),
			fmt.Errorf("it has %d rows, expected %d", rowCount, info.RowCount))
	}
	return nil
}

// describeRowProblem keeps the directory's row of the current account in account.
func describeRowProblem(
	metadata *table.Metadata, next *row.Row, previous *row.Key, account *row.Row, checkpoint record.Position,
) string {
	switch {
	case next.Compare(previous) <= 0:
		return "is out of order"
	case next.Compare(&metadata.Info.First) < 0 || next.Compare(&metadata.Info.Last) > 0:
		return "is outside the table's bounds"
	case next.Revision.IsAfter(checkpoint):
		return "is beyond the manifest's checkpoint"
	case !metadata.MayContainKey(&next.Key):
		return "is missing from the filter"
	case next.IsRequest():
		return ""
	// The restores of earlier releases wrote expiring records in a format whose manifest entry has no first expiry.
	case !next.IsVersion() && (metadata.Info.HasSections || metadata.Info.FirstExpiryMs != 0) &&
		table.SelectFirstExpiry(metadata.Info.FirstExpiryMs, next.ExpiresAtMs) != metadata.Info.FirstExpiryMs:
		return "expires before the manifest's first expiry"
	case !bytes.Equal(next.Account, previous.Account) && !metadata.FindAccount(next.Account, account):
		return "has no account in the directory"
	case next.Revision.IsAfter(account.Revision) || next.Revision.Index < account.DeletionIndex:
		return "contradicts its account's revision or deletion"
	}
	return ""
}
