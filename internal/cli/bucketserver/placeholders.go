package bucketserver

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
)

// placeholdersFileName is a file in the stand-in's directory, with a JSON array of Placeholders.
const placeholdersFileName = "placeholders.json"

// Placeholders describes objects that take no space and consist of zeros. They give a benchmark the listings of a
// bucket that no machine could store. Their deletion lasts only until the stand-in restarts.
type Placeholders struct {
	Bucket string
	// Each key is KeyPrefix and one of Count decimal numbers from FirstNumber on.
	KeyPrefix          string
	FirstNumber, Count uint64
	SizeBytes          int64
}

// WritePlaceholders adds objects to the next stand-in that opens directory.
func WritePlaceholders(directory string, groups []Placeholders) error {
	data, err := json.Marshal(groups)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, placeholdersFileName), data, 0o600)
}

func loadPlaceholders(path string, restore func(*object) error) error {
	var groups []Placeholders
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &groups)
	}
	for _, group := range groups {
		described := metadata{SizeBytes: group.SizeBytes, ETag: fmt.Sprintf(`"%032x"`, group.SizeBytes)}
		for index := uint64(0); index < group.Count && err == nil; index++ {
			described.Name = group.Bucket + "/" + group.KeyPrefix + strconv.FormatUint(group.FirstNumber+index, 10)
			err = restore(&object{described, zeroBlob{}})
		}
	}
	return err
}

// zeroBlob is its own reader.
type zeroBlob struct{}

func (zeroBlob) commit(metadata) error     { return nil }
func (zeroBlob) open() (blobReader, error) { return zeroBlob{}, nil }
func (zeroBlob) remove() error             { return nil }
func (zeroBlob) Close() error              { return nil }

func (zeroBlob) Read(data []byte) (int, error) {
	clear(data)
	return len(data), nil
}

func (b zeroBlob) writeRange(destination io.Writer, _, length int64) error {
	_, err := io.CopyN(destination, b, length)
	return err
}
