package node

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/settings"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/cache"
)

// startCacheExpiry removes the cache files of an earlier process if their retention ends while the node waits for the
// bucket, because other nodes may be erasing accounts. stop waits for a removal, and must precede cache.New.
func startCacheExpiry(config *Config) (stop func()) {
	erasureDelay := settings.GetDefaults().Apply(config.SettingFlags).ErasureDelay
	stopRequests := make(chan struct{})
	go func() {
		for {
			select {
			case <-stopRequests:
				return
			case <-time.After(storage.SelectCacheRetention(erasureDelay)):
				if err := cache.RemoveFiles(config.CacheDirectory); err != nil {
					config.Logger.Warn("removing expired cache files failed", "error", err)
				}
			}
		}
	}()
	return func() { stopRequests <- struct{}{} }
}
