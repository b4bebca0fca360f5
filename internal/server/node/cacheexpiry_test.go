package node

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

const cacheFileName = "qshard-1-0-1-1-1-4096b.cache"

func createFile(t *testing.T, directory, name string) (exists func() bool) {
	t.Helper()
	path := filepath.Join(directory, name)
	if err := os.WriteFile(path, []byte("value"), 0o600); err != nil {
		t.Fatal(err)
	}
	return func() bool {
		_, err := os.Stat(path)
		return err == nil
	}
}

func TestCacheFilesExpireOnlyAfterRetentionAndBeforeStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{CacheDirectory: t.TempDir()}
		for _, wait := range []time.Duration{119 * time.Second, 121 * time.Second} {
			hasCacheFile := createFile(t, config.CacheDirectory, cacheFileName)
			hasOtherFile := createFile(t, config.CacheDirectory, "other")
			expiry := startCacheExpiry(&config)
			time.Sleep(wait)
			expiry.handOver()
			time.Sleep(time.Hour)
			if hasCacheFile() != (wait < 2*time.Minute) || !hasOtherFile() {
				t.Errorf("after a wait of %v, the cache file exists: %v; the other file exists: %v",
					wait, hasCacheFile(), hasOtherFile())
			}
		}
	})
}

// restartWithCacheFile runs a process for each of runTimes, and reports whether a cache file outlives them.
func restartWithCacheFile(t *testing.T, hasBucket bool, runTimes ...time.Duration) bool {
	config := Config{CacheDirectory: t.TempDir()}
	hasCacheFile := createFile(t, config.CacheDirectory, cacheFileName)
	for _, runTime := range runTimes {
		expiry := startCacheExpiry(&config)
		synctest.Wait()
		if hasBucket {
			expiry.handOver()
		}
		time.Sleep(runTime)
		expiry.stop()
		synctest.Wait()
	}
	return hasCacheFile()
}

func TestRestartsDoNotProlongRetentionOfCacheFiles(t *testing.T) {
	const short = 100 * time.Millisecond
	for name, test := range map[string]struct {
		hasBucket, isKept bool
		runTimes          []time.Duration
	}{
		"without the bucket":       {false, false, slices.Repeat([]time.Duration{45 * time.Second}, 3)},
		"short runs":               {false, false, slices.Repeat([]time.Duration{short}, 121)},
		"with the bucket":          {true, false, slices.Repeat([]time.Duration{time.Minute}, 5)},
		"one restart":              {true, true, []time.Duration{119 * time.Second, time.Second}},
		"runs that outlast a wait": {true, true, slices.Repeat([]time.Duration{3 * time.Minute}, 5)},
	} {
		synctest.Test(t, func(t *testing.T) {
			if isKept := restartWithCacheFile(t, test.hasBucket, test.runTimes...); isKept != test.isKept {
				t.Errorf("%s: the cache file exists: %t, expected %t", name, isKept, test.isKept)
			}
		})
	}
}

func TestNodeThatWaitsForBucketRemovesCacheFiles(t *testing.T) {
	// Run tunes the runtime, so it needs a process of its own.
	const childVariable = "QSHARD_TEST_IS_CHILD"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test",
			"AWS_EC2_METADATA_DISABLED=true", "AWS_CONFIG_FILE="+os.DevNull, "AWS_SHARED_CREDENTIALS_FILE="+os.DevNull,
			"AWS_PROFILE=")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusInternalServerError)
	}))
	defer server.Close()
	config := Config{
		ID: "n", Rack: "r", Feed: "f", MemoryLimitBytes: 256 << 20,
		SettingFlags:  map[string]string{"erasure-delay": "1s"},
		ListenAddress: "127.0.0.1:0", HTTPListenAddress: "127.0.0.1:0", CacheDirectory: t.TempDir(),
		BucketURL: "s3://test", BucketEndpoint: server.URL, Logger: slog.New(slog.DiscardHandler),
	}
	hasCacheFile := createFile(t, config.CacheDirectory, cacheFileName)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	go func() {
		for hasCacheFile() && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		cancel()
	}()
	if err := Run(ctx, config); err != nil || hasCacheFile() {
		t.Errorf("Run returned %v; the cache file exists: %v", err, hasCacheFile())
	}
}
