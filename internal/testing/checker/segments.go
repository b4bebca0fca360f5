package checker

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
)

const segmentMagic = "QSEG"

// storedSegment describes a segment of the log. CommitTime is that of its PUT.
type storedSegment struct {
	Stream     clustermap.Incarnation
	Sequence   logstream.Sequence
	Ranges     []entryRange
	CommitTime time.Time
}

// entryRange has consecutive entries of one epoch.
type entryRange struct {
	Shard       int
	First, Last record.Position
}

func listRanges(fragments []logstream.ShardFragment) (ranges []entryRange) {
	for _, fragment := range fragments {
		for index, entry := range fragment.Entries {
			position := entry.Position()
			if index > 0 && position.Epoch == ranges[len(ranges)-1].Last.Epoch {
				ranges[len(ranges)-1].Last = position
			} else {
				ranges = append(ranges, entryRange{int(fragment.Shard), position, position})
			}
		}
	}
	return ranges
}

// segmentScanner reads the stand-in's files rather than its S3 API, so that it is not subject to the injected
// faults and adds nothing to the request counts and limits under test.
type segmentScanner struct {
	directory string
	// trashDirectory has the deleted objects, because a segment can be stored and trimmed between two scans.
	trashDirectory string
	onSegment      func(storedSegment)
	seenFiles      map[string]bool
}

// scanSegments passes each new segment to onSegment.
func (s *segmentScanner) scanSegments() error {
	files, err := os.ReadDir(s.directory)
	if err != nil {
		return err
	}
	seenFiles := make(map[string]bool, len(files))
	for _, file := range files {
		// A file that is missing now is in the trash.
		if err := s.maybeReadObject(s.directory, file.Name()); err == nil {
			seenFiles[file.Name()] = true
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := s.emptyTrash(); err != nil {
		return err
	}
	s.seenFiles = seenFiles
	return nil
}

func (s *segmentScanner) emptyTrash() error {
	files, err := os.ReadDir(s.trashDirectory)
	for _, file := range files {
		err = errors.Join(err, s.maybeReadObject(s.trashDirectory, file.Name()),
			os.Remove(filepath.Join(s.trashDirectory, file.Name())))
	}
	return err
}

func (s *segmentScanner) maybeReadObject(directory, name string) error {
	if s.seenFiles[name] || filepath.Ext(name) != ".object" {
		return nil
	}
	if err := s.readObject(filepath.Join(directory, name)); err != nil {
		return fmt.Errorf("read %s: %w", name, err)
	}
	return nil
}

// readObject decodes a file of the stand-in: the data, its metadata as JSON, and that JSON's length.
func (s *segmentScanner) readObject(path string) error {
	content, err := readFileWithMagic(path, segmentMagic)
	if content == nil || err != nil {
		return err
	}
	const lengthBytes = 4
	metadataEnd := len(content) - lengthBytes
	if metadataEnd < 0 || int(binary.BigEndian.Uint32(content[metadataEnd:])) > metadataEnd {
		return errors.New("the file has no metadata")
	}
	data := content[:metadataEnd-int(binary.BigEndian.Uint32(content[metadataEnd:]))]
	var metadata struct {
		Name       string
		CommitTime time.Time
	}
	if err := json.NewDecoder(bytes.NewReader(content[len(data):metadataEnd])).Decode(&metadata); err != nil {
		return err
	}
	_, key, isStream := strings.Cut(metadata.Name, "/"+logstream.KeyPrefix)
	stream, sequence, isSlot := logstream.ParseSlotKey(key)
	if !isStream || !isSlot || logstream.IsSeal(len(data)) {
		return nil
	}
	segment, err := logstream.DecodeSegment(data)
	if err != nil {
		return fmt.Errorf("object %s: %w", metadata.Name, err)
	}
	s.onSegment(storedSegment{stream, sequence, listRanges(segment.Fragments), metadata.CommitTime})
	return nil
}

// readFileWithMagic returns nil for a file that does not begin with magic.
func readFileWithMagic(path, magic string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	start, err := io.ReadAll(io.LimitReader(file, int64(len(magic))))
	if err != nil || string(start) != magic {
		return nil, err
	}
	return os.ReadFile(path)
}
