package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// CursorFileFlag is the path of a cursor file. It is empty only if the flag and its variable are absent.
type CursorFileFlag struct{ path string }

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *CursorFileFlag) UnmarshalText(text []byte) error {
	f.path = string(text)
	if f.path == "" || f.path == standardInputName {
		return fmt.Errorf("the path is %q, but the cursor is also written, so it must be a file", f.path)
	}
	return nil
}

// cursorFile stores the cursor of one consumer of the change stream.
type cursorFile struct {
	// path is not a symbolic link, so a rename onto it leaves links intact.
	path string
	mode fs.FileMode
	// isNew is true if the user's path did not exist, even as a link. Only then is it certain that no cursor was lost.
	isNew bool
	// lock excludes other consumers, which would move the cursor past changes that this one has not printed.
	lock *os.File
}

// openCursorFile locks a cursor file, which need not exist. It fails if the directory is not writable.
func openCursorFile(path string) (*cursorFile, error) {
	target, err := resolveLinks(path)
	if err != nil {
		return nil, err
	}
	f := &cursorFile{path: target, mode: 0o666}
	info, err := os.Stat(target)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		f.isNew = target == path
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("%s is not a regular file", target)
	default:
		f.mode = info.Mode().Perm()
	}
	f.lock, err = os.OpenFile(target+".lock", os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(f.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if err == nil && !isLinked(f.lock) {
		err = errors.New("its lock file was removed")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("another process uses %s: %w", target, err), f.lock.Close())
	}
	return f, nil
}

// resolveLinks follows the last element of path. Unlike filepath.EvalSymlinks, it allows an absent target.
func resolveLinks(path string) (string, error) {
	const maxLinkCount = 40
	for range maxLinkCount {
		target, err := os.Readlink(path)
		switch {
		case errors.Is(err, syscall.EINVAL), errors.Is(err, fs.ErrNotExist):
			return path, nil
		case err != nil:
			return "", err
		case filepath.IsAbs(target):
			path = target
		default:
			// filepath.Join would cancel ".." against a directory that may itself be a link.
			directory, _ := filepath.Split(path)
			path = directory + target
		}
	}
	return "", fmt.Errorf("%s: %w", path, syscall.ELOOP)
}

// isLinked reports whether file still has the name under which it was opened.
func isLinked(file *os.File) bool {
	opened, openedErr := file.Stat()
	named, namedErr := os.Stat(file.Name())
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}

func (f *cursorFile) close() {
	// The next run needs the content of the lock; see changeWriter.
	if info, err := f.lock.Stat(); err == nil && info.Size() == 0 {
		_ = os.Remove(f.lock.Name())
	}
	_ = f.lock.Close()
}

// loadCursor returns "" if the file is absent or blank.
func (f *cursorFile) loadCursor(ctx context.Context, streams *Streams) (string, error) {
	var cursor strings.Builder
	err := readLines(ctx, streams, f.path, func(line string) error {
		cursor.WriteString(strings.TrimSpace(line))
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return cursor.String(), err
}

// saveCursor leaves either the old or the new cursor after a crash, and the new one once it has returned.
func (f *cursorFile) saveCursor(cursor string) error {
	file, err := os.OpenFile(f.path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC|syscall.O_NOFOLLOW, f.mode)
	if err != nil {
		return err
	}
	_, err = file.WriteString(cursor + "\n")
	err = errors.Join(err, file.Sync(), file.Close())
	if err != nil {
		return err
	}
	if err := os.Rename(file.Name(), f.path); err != nil {
		return err
	}
	return syncParentDirectory(f.path)
}

func syncParentDirectory(path string) error {
	directoryPath, _ := filepath.Split(path)
	directory, err := os.Open(directoryPath + ".")
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// syncOutput makes output durable if it is a regular file, so that no cursor outlasts the changes before it.
func syncOutput(output io.Writer) error {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}
