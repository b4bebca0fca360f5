package logging

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

type parsedRecord struct {
	Message           string `json:"msg"`
	SuppressedMessage string `json:"suppressed_msg"`
	Count             int    `json:"count"`
}

// countRecords counts the records by message, and adds up the counts in reports of missing records.
func countRecords(t *testing.T, output *bytes.Buffer) (written, missing map[string]int) {
	t.Helper()
	written, missing = map[string]int{}, map[string]int{}
	for line := range bytes.Lines(output.Bytes()) {
		var record parsedRecord
		if err := json.Unmarshal(line, &record); err != nil {
			t.Fatalf("line %q: %v", line, err)
		}
		written[record.Message]++
		missing[record.SuppressedMessage] += record.Count
	}
	return written, missing
}

func flush(t *testing.T, logger *slog.Logger) {
	t.Helper()
	if err := Flush(t.Context(), logger); err != nil {
		t.Fatal(err)
	}
}

func TestLimitIsPerMessageAndReportedWhenTheWindowEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		logger := New(&output, FormatJSON, slog.LevelInfo)
		for shard := range 100 {
			logger.With("shard", shard).Warn("frequent")
		}
		logger.Info("rare")
		logger.Debug("below the level")
		time.Sleep(windowDuration)
		synctest.Wait()
		written, missing := countRecords(t, &output)
		if written["frequent"] != maxRecordsPerWindow || missing["frequent"] != 100-maxRecordsPerWindow ||
			written["rare"] != 1 || written["below the level"] != 0 {
			t.Fatalf("written %v, missing %v", written, missing)
		}
		logger.Warn("frequent")
		flush(t, logger)
		if written, _ := countRecords(t, &output); written["frequent"] != maxRecordsPerWindow+1 {
			t.Errorf("the next window did not admit the message: %v", written)
		}
	})
}

func TestEveryConcurrentRecordIsWrittenOrCounted(t *testing.T) {
	const goroutineCount, recordCount = 8, 1000
	var output bytes.Buffer
	logger := New(&output, FormatJSON, slog.LevelInfo)
	var group sync.WaitGroup
	for range goroutineCount {
		group.Go(func() {
			for range recordCount {
				logger.Info("event")
			}
		})
	}
	group.Wait()
	flush(t, logger.With("derived", true))
	if written, missing := countRecords(t, &output); written["event"]+missing["event"] != goroutineCount*recordCount {
		t.Errorf("written %v, missing %v", written, missing)
	}
}

func TestDistinctMessagesShareALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		logger := New(&output, FormatJSON, slog.LevelInfo)
		for index := range maxMessagesPerWindow + maxRecordsPerWindow + 7 {
			logger.Info(fmt.Sprint("message ", index))
		}
		flush(t, logger)
		if _, missing := countRecords(t, &output); missing[overflowKey.message] != 7 {
			t.Errorf("missing %v, expected 7 under %q", missing, overflowKey.message)
		}
	})
}

type blockedWriter struct {
	bytes.Buffer
	unblocked chan struct{}
}

func (w *blockedWriter) Write(data []byte) (int, error) {
	<-w.unblocked
	return w.Buffer.Write(data)
}

// A logging call that blocked would deadlock the bubble, which synctest reports.
func TestBlockedWriterDropsRecordsAndBlocksNoCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &blockedWriter{unblocked: make(chan struct{})}
		logger := New(output, FormatJSON, slog.LevelInfo)
		for range maxRecordsPerWindow {
			logger.Info("large", "text", strings.Repeat("x", maxQueuedBytes/4))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := Flush(ctx, logger); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Flush returned %v while the writer was blocked", err)
		}
		close(output.unblocked)
		flush(t, logger)
		written, missing := countRecords(t, &output.Buffer)
		if written["large"] > 6 || written["large"]+missing[""] != maxRecordsPerWindow {
			t.Errorf("written %v, missing %v", written, missing)
		}
	})
}

func TestTextCannotForgeARecord(t *testing.T) {
	var output bytes.Buffer
	logger := New(&output, "text", slog.LevelInfo)
	logger.Info("refused", "account", "a\nlevel=ERROR \x1b[2J")
	flush(t, logger)
	if expected := `account="a\nlevel=ERROR \x1b[2J"` + "\n"; !strings.HasSuffix(output.String(), expected) {
		t.Errorf("the output is %q, expected the suffix %q", output.String(), expected)
	}
}

func BenchmarkSuppressedRecord(b *testing.B) {
	logger := New(io.Discard, FormatJSON, slog.LevelInfo)
	b.ReportAllocs()
	for b.Loop() {
		logger.Warn("frequent", "shard", 7)
	}
}
