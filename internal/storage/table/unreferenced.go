package table

import (
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// ReadVersion1Revision returns the highest account revision in a table of format version 1, without
// its Info. Any other or a damaged object gives zero. The only errors are those of readRange.
func ReadVersion1Revision(
	sizeBytes int64, readRange func(offset, length int64) ([]byte, error),
) (record.Position, error) {
	footer, err := readRange(max(0, sizeBytes-footerBytes), footerBytes)
	d := codec.NewDecoder(footer)
	metadataBytes := int64(d.ReadUint32())
	if err != nil || metadataBytes == 0 || metadataBytes > sizeBytes-footerBytes {
		return record.Position{}, err
	}
	stored, err := readRange(sizeBytes-footerBytes-metadataBytes, metadataBytes)
	return findHighestRevision(stored), err
}

func findHighestRevision(storedMetadata []byte) (highest record.Position) {
	payload, _ := version1Format.Open(storedMetadata)
	d := codec.NewDecoder(payload)
	d.ReadBytes()
	accounts, err := parseDirectory(d.ReadBytes(), false)
	if err != nil {
		return highest
	}
	var account Account
	for d := accounts.seek(nil); d.Len() > 0; {
		readAccount(&d, false, &account)
		highest = record.MaxPosition(highest, account.Revision)
	}
	return highest
}
