package logging

import (
	"log/slog"
	"sync"
	"time"
)

const (
	windowDuration = 10 * time.Second
	// maxRecordsPerWindow limits each message.
	maxRecordsPerWindow = 20
	// maxMessagesPerWindow bounds the limiter's memory. Further messages share overflowKey.
	maxMessagesPerWindow = 256
)

type messageKey struct {
	level   slog.Level
	message string
}

var overflowKey = messageKey{slog.LevelWarn, "(various messages)"}

// limiter counts records in fixed windows. A window begins with its first record, so an idle
// logger has no timer. Suppressed records are reported when their window ends, which does not
// depend on the message recurring.
type limiter struct {
	reportSuppressed func(key messageKey, count int)

	// mutex is held while reporting, so that endWindow returns only when all reports are queued.
	mutex  sync.Mutex
	counts map[messageKey]int
	// timer is nil between windows.
	timer *time.Timer
}

func newLimiter(reportSuppressed func(messageKey, int)) *limiter {
	return &limiter{reportSuppressed: reportSuppressed, counts: map[messageKey]int{}}
}

// admit counts a record and reports whether it is within the limit.
func (l *limiter) admit(key messageKey) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.timer == nil {
		l.timer = time.AfterFunc(windowDuration, l.endWindow)
	}
	if len(l.counts) >= maxMessagesPerWindow && l.counts[key] == 0 {
		key = overflowKey
	}
	l.counts[key]++
	return l.counts[key] <= maxRecordsPerWindow
}

func (l *limiter) endWindow() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.timer == nil {
		return
	}
	l.timer.Stop()
	l.timer = nil
	for key, count := range l.counts {
		if count > maxRecordsPerWindow {
			l.reportSuppressed(key, count-maxRecordsPerWindow)
		}
	}
	clear(l.counts)
}
