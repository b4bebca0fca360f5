package node

import (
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

// writeRecordFile replaces the file atomically and durably. Without a directory it does nothing.
func writeRecordFile(directory, name string, value any) error {
	if directory == "" {
		return nil
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	path := filepath.Join(directory, name)
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(value), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	parent, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}
