package backup

import (
	"context"
	"errors"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

var (
	catalogFormat  = codec.Format{Magic: "QBAK", Version: 2}
	snapshotFormat = codec.Format{Magic: "QBSH", Version: 1}
	logFormat      = codec.Format{Magic: "QBLG", Version: 1}
)

// loadObject reads an object that must exist.
func loadObject[T any](
	ctx context.Context, client bucket.Client, key string, format codec.Format, decode func(*codec.Decoder) T,
) (decoded T, _ error) {
	object, err := client.Get(ctx, key, bucket.Range{})
	if errors.Is(err, bucket.ErrNotFound) {
		err = record.NewCorruptionError(key, err)
	}
	if err != nil {
		return decoded, err
	}
	return decodeObject(key, object.Data, format, decode)
}

func decodeObject[T any](
	key string, data []byte, format codec.Format, decode func(*codec.Decoder) T,
) (decoded T, _ error) {
	payload, _, err := format.OpenAnyVersion(data)
	if err == nil {
		d := codec.NewDecoder(payload)
		decoded = decode(&d)
		err = d.Finish()
	}
	if err != nil {
		return decoded, record.NewCorruptionError(key, err)
	}
	return decoded, nil
}
