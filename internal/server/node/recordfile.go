package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// diskTimeout keeps a hung disk from blocking a start, an exit or a switchover.
const diskTimeout = 2 * time.Second

// runDiskOperation leaves operation running if it does not end in time.
func runDiskOperation(ctx context.Context, operation func() error) error {
	ctx, cancel := context.WithTimeout(ctx, diskTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// readRecordFile decodes a JSON file of the cache directory. It leaves value unchanged if there is none.
func readRecordFile(directory, name string, value any) error {
	if directory == "" {
		return nil
	}
	data, err := os.ReadFile(filepath.Join(directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}

// writeDraftFile writes the next content of a record file, and returns its path. It overwrites an earlier draft in
// place, and so needs no more space than that has.
func writeDraftFile(directory, name string, content []byte) (path string, _ error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	path = filepath.Join(directory, name+".new")
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	}
	_, err = file.Write(content)
	return path, errors.Join(err, file.Truncate(int64(len(content))), file.Sync(), file.Close())
}

// reserveRecordFile lets the next writeRecordFile of up to reservedBytes succeed on a full disk.
func reserveRecordFile(directory, name string) error {
	const reservedBytes = 4096
	if directory == "" {
		return nil
	}
	_, err := writeDraftFile(directory, name, bytes.Repeat([]byte{' '}, reservedBytes))
	return err
}

// writeRecordFile replaces the file atomically and durably. Without a directory it does nothing.
func writeRecordFile(directory, name string, value any) error {
	if directory == "" {
		return nil
	}
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	draftPath, err := writeDraftFile(directory, name, append(content, '\n'))
	if err != nil {
		return err
	}
	if err := os.Rename(draftPath, filepath.Join(directory, name)); err != nil {
		return err
	}
	parent, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}
