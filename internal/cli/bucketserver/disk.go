package bucketserver

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// An object is one file with a random name: its data, its metadata as JSON, and the length of that
// JSON. Renaming the file commits it. Nothing is synced, so objects survive the end of the process
// but not of the machine.
const (
	committedExtension   = ".object"
	uncommittedExtension = ".upload"
	trailerLengthBytes   = 4
	copyBufferBytes      = 256 << 10
)

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferBytes]byte) }}

type diskMedium struct {
	// directory is locked against other processes for as long as it is open.
	directory      *os.File
	trashDirectory string
}

// openDiskMedium calls restore for each object in directory, and removes unfinished uploads.
func openDiskMedium(directory, trashDirectory string, restore func(*object) error) (*diskMedium, error) {
	if err := errors.Join(os.MkdirAll(directory, 0o700),
		os.MkdirAll(cmp.Or(trashDirectory, directory), 0o700)); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	disk := &diskMedium{directory: file, trashDirectory: trashDirectory}
	if err := disk.load(restore); err != nil {
		return nil, errors.Join(err, disk.close())
	}
	return disk, nil
}

func (d *diskMedium) load(restore func(*object) error) error {
	if err := unix.Flock(int(d.directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("directory %s is in use by another bucket server: %w", d.directory.Name(), err)
	}
	names, err := d.directory.Readdirnames(0)
	if err != nil {
		return err
	}
	for _, name := range names {
		file := &fileBlob{medium: d, path: filepath.Join(d.directory.Name(), name)}
		switch filepath.Ext(name) {
		case uncommittedExtension:
			err = file.remove()
		case filepath.Ext(placeholdersFileName):
			if name == placeholdersFileName {
				err = loadPlaceholders(file.path, restore)
			}
		case committedExtension:
			restored := &object{blob: file}
			restored.metadata, err = file.readMetadata()
			if err == nil {
				err = restore(restored)
			}
		}
		if err != nil {
			return fmt.Errorf("load object file %s: %w", file.path, err)
		}
	}
	return nil
}

func (d *diskMedium) close() error { return d.directory.Close() }

func (d *diskMedium) writeBlob(source io.Reader) (blob, error) {
	result := &fileBlob{medium: d, path: filepath.Join(d.directory.Name(), rand.Text()+uncommittedExtension)}
	file, err := os.OpenFile(result.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	buffer := copyBuffers.Get().(*[copyBufferBytes]byte)
	defer copyBuffers.Put(buffer)
	// Hiding the file's ReadFrom makes CopyBuffer use buffer.
	_, err = io.CopyBuffer(struct{ io.Writer }{file}, source, buffer[:])
	err = errors.Join(err, file.Close())
	if err != nil {
		return nil, errors.Join(err, result.remove())
	}
	return result, nil
}

type fileBlob struct {
	medium *diskMedium
	path   string
}

func (b *fileBlob) commit(metadata metadata) error {
	trailer, err := json.Marshal(metadata)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(b.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(binary.BigEndian.AppendUint32(trailer, uint32(len(trailer))))
	err = errors.Join(err, file.Close())
	if err != nil {
		return err
	}
	committedPath := b.path[:len(b.path)-len(uncommittedExtension)] + committedExtension
	if err := os.Rename(b.path, committedPath); err != nil {
		return err
	}
	b.path = committedPath
	return nil
}

func (b *fileBlob) readMetadata() (metadata, error) {
	file, err := os.Open(b.path)
	if err != nil {
		return metadata{}, err
	}
	defer file.Close()
	fileBytes, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return metadata{}, err
	}
	return decodeTrailer(file, fileBytes)
}

func decodeTrailer(file io.ReaderAt, fileBytes int64) (result metadata, err error) {
	var length [trailerLengthBytes]byte
	if _, err := file.ReadAt(length[:], fileBytes-trailerLengthBytes); err != nil {
		return result, fmt.Errorf("read the metadata length: %w", err)
	}
	trailerBytes := int64(binary.BigEndian.Uint32(length[:]))
	dataBytes := fileBytes - trailerLengthBytes - trailerBytes
	if err := json.NewDecoder(io.NewSectionReader(file, dataBytes, trailerBytes)).Decode(&result); err != nil {
		return result, fmt.Errorf("decode the metadata: %w", err)
	}
	if result.SizeBytes != dataBytes {
		return result, fmt.Errorf("the data has %d bytes, expected %d", dataBytes, result.SizeBytes)
	}
	return result, nil
}

func (b *fileBlob) open() (blobReader, error) {
	file, err := os.Open(b.path)
	return fileReader{file}, err
}

func (b *fileBlob) remove() error {
	if trash := b.medium.trashDirectory; trash != "" && filepath.Ext(b.path) == committedExtension {
		return os.Rename(b.path, filepath.Join(trash, filepath.Base(b.path)))
	}
	return os.Remove(b.path)
}

type fileReader struct{ *os.File }

// writeRange uses sendfile if destination is an HTTP response.
func (r fileReader) writeRange(destination io.Writer, offset, length int64) error {
	if _, err := r.Seek(offset, io.SeekStart); err != nil {
		return err
	}
	_, err := io.CopyN(destination, r.File, length)
	return err
}
