package clustertest

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// GetBinary returns the path of a qshard executable built from the working tree. The path is valid
// until the test ends. All test packages share one build.
func GetBinary(t testing.TB) string {
	t.Helper()
	binary, err := buildBinaryOnce()
	if err != nil {
		t.Fatal(err)
	}
	// The descriptor keeps naming this build even if another test run replaces the file.
	path := filepath.Join(t.TempDir(), "qshard")
	if err := os.Symlink(fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), binary.Fd()), path); err != nil {
		t.Fatal(err)
	}
	return path
}

var buildBinaryOnce = sync.OnceValues(func() (*os.File, error) {
	output, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return nil, fmt.Errorf("locate the module: %w", err)
	}
	moduleDirectory := filepath.Dir(strings.TrimSpace(string(output)))
	if err := registerSources(moduleDirectory); err != nil {
		return nil, err
	}
	outputDirectory := filepath.Join(moduleDirectory, "bin", "test")
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return nil, err
	}
	lock, err := os.Open(outputDirectory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return nil, fmt.Errorf("lock %s: %w", outputDirectory, err)
	}
	build := exec.Command("go", "build", "-buildvcs=false", "-o", outputDirectory, "./cmd/qshard")
	build.Dir = moduleDirectory
	if output, err := build.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("build qshard: %w\n%s", err, output)
	}
	return os.Open(filepath.Join(outputDirectory, "qshard"))
})

// registerSources lists the binary's source directories. The go command records what a test opens,
// so a change to the server then invalidates the cached result of a test that does not import it.
func registerSources(moduleDirectory string) error {
	for _, name := range []string{"client", "cmd", "internal"} {
		err := filepath.WalkDir(filepath.Join(moduleDirectory, name), func(_ string, _ fs.DirEntry, err error) error {
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
