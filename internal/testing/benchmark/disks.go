package benchmark

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

// visitFiles skips the files that a node removes meanwhile.
func visitFiles(directory string, visit func(path string, info fs.FileInfo)) {
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			visit(path, info)
		}
		return nil
	})
}

func measureDiskBytes(directory string) (sizeBytes int64) {
	visitFiles(directory, func(_ string, info fs.FileInfo) { sizeBytes += 512 * info.Sys().(*syscall.Stat_t).Blocks })
	return sizeBytes
}

// evictPages drops the files under directory from the kernel's page cache.
func evictPages(directory string) {
	visitFiles(directory, func(path string, _ fs.FileInfo) {
		file, err := os.Open(path)
		if err != nil {
			return
		}
		defer file.Close()
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // It fails only for a pipe.
	})
}

// watchFill follows the growth of an empty cache directory, until report is called.
func watchFill(c *testcluster.Cluster, directory string) (report func()) {
	type sample struct{ seconds, megabytes float64 }
	samples, start := []sample{{}}, time.Now()
	stop := testcluster.StartPeriodic(testcluster.PollInterval, func() {
		samples = append(samples, sample{time.Since(start).Seconds(), float64(measureDiskBytes(directory)) / 1e6})
	})
	return func() {
		stop()
		final := samples[len(samples)-1].megabytes
		findSample := func(ratio float64) int {
			return slices.IndexFunc(samples, func(s sample) bool { return s.megabytes >= ratio*final })
		}
		first, last := samples[max(findSample(0.05)-1, 0)], samples[findSample(0.95)]
		c.AddMeasurement("fill of "+filepath.Base(directory),
			"95%% of its final %.0f MB after %.1f s, at %.0f MB/s from 5%% on",
			final, last.seconds, (last.megabytes-first.megabytes)/(last.seconds-first.seconds))
	}
}
