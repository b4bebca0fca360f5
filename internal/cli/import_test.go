package cli

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestStateFileNeedsSyncOfItsTargetDirectory(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(filepath.Join(t.TempDir(), "state"), link); err != nil {
		t.Fatal(err)
	}
	_, err := openStateFile(link, func(path string) error {
		if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() {
			t.Errorf("synced the parent of %q, expected that of the created file: %v", path, err)
		}
		return syscall.EIO
	})
	if !errors.Is(err, syscall.EIO) {
		t.Errorf("the error is %v, expected that of the sync", err)
	}
}
