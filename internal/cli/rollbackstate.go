package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"os/user"
	"path/filepath"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/format/record"
)

const startFileSuffix, rollbackDirectoryPrefix = ".start", "rollback-"

// rollbackState is a directory with a file for each unfinished rollback of one cluster to one time. Each file has
// the same client.RollbackOptions.Start, so a run for only some of the accounts keeps the conflicts too.
type rollbackState struct {
	directory string
	// path is the file of this run's accounts, once it is saved.
	path string
	// isKept says that another run will find the start.
	isKept bool
}

func newRollbackState(stateDirectory, clusterID string, at time.Time) *rollbackState {
	name := fmt.Sprintf("%s%016x-%d", rollbackDirectoryPrefix, xxhash.Sum64String(clusterID), at.UnixMicro())
	return &rollbackState{directory: filepath.Join(stateDirectory, name)}
}

// findStateDirectory follows the XDG Base Directory Specification.
func findStateDirectory() string {
	if directory := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(directory) {
		return filepath.Join(directory, "qshard")
	}
	home := os.Getenv("HOME")
	if current, err := user.Current(); home == "" && err == nil {
		home = current.HomeDir
	}
	return filepath.Join(home, ".local", "state", "qshard")
}

// loadStart returns "" if no rollback is unfinished. A start that cannot be read is an error, because a new one would
// undo that rollback's conflicts.
func (s *rollbackState) loadStart() (string, error) {
	if start, err := s.loadOwnStart(); err != nil || start != "" {
		return start, err
	}
	return "", s.checkOtherClusters()
}

// checkOtherClusters refuses a time to which another cluster has an unfinished rollback. This cluster may have replaced
// that one, by any chain of switchovers and restores.
func (s *rollbackState) checkOtherClusters() error {
	parent, timeSuffix := filepath.Dir(s.directory), s.directory[strings.LastIndexByte(s.directory, '-'):]
	entries, _ := os.ReadDir(parent) // saveStart reports a parent that is unusable.
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), rollbackDirectoryPrefix) || !strings.HasSuffix(entry.Name(), timeSuffix) {
			continue
		}
		other := rollbackState{directory: filepath.Join(parent, entry.Name())}
		if start, err := other.loadOwnStart(); err != nil || start != "" {
			return cmp.Or[error](err, record.Errorf(record.CodeCursorExpired, "%s has an unfinished rollback of "+
				"another cluster to this time. If this cluster has replaced that one, a new rollback also undoes "+
				"the writes since that one began; remove the directory to accept that. "+
				"For an unrelated cluster, name another --state-directory", other.directory))
		}
	}
	return nil
}

func (s *rollbackState) loadOwnStart() (string, error) {
	entries, err := os.ReadDir(s.directory)
	if err != nil {
		if _, statErr := os.Lstat(s.directory); statErr == nil {
			return "", fmt.Errorf("read the start of an unfinished rollback: %w", err)
		}
		return "", nil // saveStart reports a parent that is unusable.
	}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), startFileSuffix) {
			continue
		}
		path := filepath.Join(s.directory, entry.Name())
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		start := strings.TrimSpace(string(content))
		if err == nil && start == "" {
			err = fmt.Errorf("%s is empty, expected the start of an unfinished rollback; "+
				"without that file, a run also undoes the writes since that rollback began", path)
		}
		s.isKept = true
		return start, err
	}
	return "", nil
}

// saveStart outlasts a power cut once it has returned. listedAccounts is nil for all accounts.
func (s *rollbackState) saveStart(start string, listedAccounts iter.Seq2[string, error]) error {
	digest := xxhash.New()
	if listedAccounts != nil {
		for name, err := range listedAccounts {
			if err != nil {
				return err
			}
			_, _ = digest.WriteString(name + "\n") // It never fails.
		}
	}
	file := cursorFile{
		path: filepath.Join(s.directory, fmt.Sprintf("%016x%s", digest.Sum64(), startFileSuffix)), mode: 0o600,
	}
	if err := createDurableDirectory(s.directory); err != nil {
		return err
	}
	if err := file.saveCursor(start); err != nil {
		return err
	}
	s.path, s.isKept = file.path, true
	return nil
}

func createDurableDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createDurableDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncParentDirectory(path)
}

// removeStart ends the rollback of this run's accounts.
func (s *rollbackState) removeStart() error {
	if s.path == "" {
		return nil
	}
	if err := os.Remove(s.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_ = os.Remove(s.directory) // It stays if it has the file of other accounts.
	return nil
}
