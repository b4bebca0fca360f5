package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
)

// cacheAgeFileName is in the cache directory while that may have files of an earlier process which no manifest has
// confirmed. It holds the time that processes have run since.
const cacheAgeFileName = "unconfirmed-age"

// cacheExpiry removes those files once their retention has ended, because other nodes may have erased accounts in
// them. It adds up the time of successive processes, so that restarts do not prolong it, and needs no clock.
type cacheExpiry struct {
	config    *Config
	path      string
	retention time.Duration
	stopped   chan struct{}

	// mutex keeps a removal from overlapping the Cache.
	mutex  sync.Mutex
	isOpen bool
}

func startCacheExpiry(config *Config) *cacheExpiry {
	e := &cacheExpiry{
		config: config, path: filepath.Join(config.CacheDirectory, cacheAgeFileName), stopped: make(chan struct{}),
		retention: storage.SelectCacheRetention(settings.GetDefaults().Apply(config.SettingFlags).ErasureDelay),
	}
	if config.CacheDirectory != "" {
		go e.run()
	}
	return e
}

// handOver waits for a removal, and must precede cache.New. The Cache then expires the files itself.
func (e *cacheExpiry) handOver() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isOpen = true
}

func (e *cacheExpiry) stop() { close(e.stopped) }

func (e *cacheExpiry) run() {
	// A file that is absent or torn counts as 0.
	text, _ := os.ReadFile(e.path)
	age, _ := time.ParseDuration(string(text))
	interval := min(time.Second, e.retention)
	for runTime := time.Duration(0); runTime <= e.retention+interval; runTime += interval {
		isOpen, isRemoved := e.maybeRemoveFiles(age)
		if isRemoved {
			break
		}
		// An open Cache confirms most files at once, so a restart soon after a start must not use up the retention.
		if age += interval; isOpen {
			age -= interval / 2
		}
		// Each interval is recorded in advance, for a process that does not outlive it.
		e.warnAbout(os.WriteFile(e.path, []byte(age.String()), 0o600))
		select {
		case <-e.stopped:
			return
		case <-time.After(interval):
		}
	}
	e.warnAbout(os.Remove(e.path))
}

func (e *cacheExpiry) maybeRemoveFiles(age time.Duration) (isOpen, isRemoved bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isOpen || age < e.retention {
		return e.isOpen, false
	}
	err := cache.RemoveFiles(e.config.CacheDirectory)
	e.warnAbout(err)
	return false, err == nil
}

// warnAbout ignores a directory that does not exist yet, and so has no file to expire.
func (e *cacheExpiry) warnAbout(err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		e.config.Logger.Warn("expiring the cache files of an earlier process failed", "error", err)
	}
}
