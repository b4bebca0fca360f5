package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

type recordName struct{ account, key string }

// fakeCluster applies writes after a delay in fake time, and checks the rules of a write.
type fakeCluster struct {
	t *testing.T
	// decide returns the result of the write with this 1-based number. It is called under mutex.
	decide func(writeNumber int) error

	mutex                   sync.Mutex
	records                 map[recordName]string
	inFlight                map[string]bool
	writeCount, maxInFlight int
}

func newFakeCluster(t *testing.T) *fakeCluster {
	return &fakeCluster{
		t: t, decide: func(int) error { return nil }, records: map[recordName]string{}, inFlight: map[string]bool{},
	}
}

func (*fakeCluster) CheckLosses(context.Context) error { return nil }

func (f *fakeCluster) Write(_ context.Context, write client.Write) (client.Revision, error) {
	f.mutex.Lock()
	if f.inFlight[write.Account] {
		f.t.Errorf("account %s has two writes in flight", write.Account)
	}
	f.inFlight[write.Account] = true
	f.maxInFlight = max(f.maxInFlight, len(f.inFlight))
	f.writeCount++
	delay, err := time.Duration(1+f.writeCount*7%5)*time.Millisecond, f.decide(f.writeCount)
	f.mutex.Unlock()
	time.Sleep(delay)

	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.inFlight, write.Account)
	if err != nil {
		return "", err
	}
	if write.DeleteAccount {
		maps.DeleteFunc(f.records, func(name recordName, _ string) bool { return name.account == write.Account })
	}
	keys, valueBytes := map[string]bool{}, 0
	for _, operation := range write.Operations {
		keys[operation.Key], valueBytes = true, valueBytes+len(operation.Value)
		f.records[recordName{write.Account, operation.Key}] = string(operation.Value)
		if operation.Delete {
			delete(f.records, recordName{write.Account, operation.Key})
		}
	}
	if len(keys) != len(write.Operations) || write.DeleteAccount != (len(keys) == 0) ||
		len(keys) > record.MaxV4OperationCount || valueBytes > record.MaxWriteValueBytes {
		f.t.Errorf("invalid write: %d operations on %d keys with %d bytes",
			len(write.Operations), len(keys), valueBytes)
	}
	return "revision", nil
}

func formatLine(account, key, value string) string {
	return fmt.Sprintf(`{"account":%q,"collection":"c","key":%q,"value":%q}`+"\n", account, key, value)
}

func formatAccountEvent(account, status string) string {
	return fmt.Sprintf(`{"did":%[1]q,"time_us":1,"kind":"account","account":{"active":false,"did":%[1]q,"status":%q}}`+
		"\n", account, status)
}

func importText(t *testing.T, config Config, text string) (Counts, error) {
	job := New(config)
	err := job.Run(t.Context(), io.NopCloser(strings.NewReader(text)))
	return job.GetCounts(), err
}

// generateLines returns puts, deletes and account deletions on few keys of skewed accounts, with their
// sequential result.
func generateLines(random *rand.Rand) (lines []string, expected map[recordName]string) {
	expected = map[recordName]string{}
	for index := range 2000 {
		name := recordName{fmt.Sprint("a", random.IntN(1+random.IntN(12))), fmt.Sprint("k", random.IntN(60))}
		switch choice := random.IntN(200); {
		case choice == 0:
			lines = append(lines, formatAccountEvent(name.account, "deleted"))
			maps.DeleteFunc(expected, func(other recordName, _ string) bool { return other.account == name.account })
		case choice <= 50:
			lines = append(lines, fmt.Sprintf(
				`{"did":%q,"commit":{"operation":"delete","collection":"c","rkey":%q}}`+"\n", name.account, name.key))
			delete(expected, name)
		default:
			expected[name] = fmt.Sprint(index)
			lines = append(lines, formatLine(name.account, name.key, expected[name]))
		}
	}
	return lines, expected
}

func TestImportEqualsSequentialApplicationUnderBackpressure(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			lines, expected := generateLines(random)
			cluster := newFakeCluster(t)
			cluster.decide = func(int) error { return []error{nil, client.ErrBufferFull}[random.IntN(2)] }
			counts, err := importText(t, Config{Writer: cluster, Concurrency: 4}, strings.Join(lines, ""))
			if err != nil || counts.Put+counts.Deleted+counts.AccountsDeleted != int64(len(lines)) ||
				!maps.Equal(cluster.records, expected) {
				t.Fatalf("seed %d: error %v, counts %+v, records %v; expected %v",
					seed, err, counts, cluster.records, expected)
			}
			if cluster.maxInFlight != 4 {
				t.Errorf("seed %d: at most %d writes were in flight, expected 4", seed, cluster.maxInFlight)
			}
		})
	}
}

func TestResumeAfterFailedWriteGivesTheSameRecords(t *testing.T) {
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			lines, expected := generateLines(rand.New(rand.NewPCG(seed, 0)))
			cluster := newFakeCluster(t)
			cluster.decide = func(writeNumber int) error {
				if writeNumber == 8+int(seed) {
					return client.ErrOutcomeUnknown
				}
				return nil
			}
			_, err := importText(t, Config{Writer: cluster, Concurrency: 3}, strings.Join(lines, ""))
			incomplete, ok := errors.AsType[*IncompleteError](err)
			if !ok || !errors.Is(err, client.ErrOutcomeUnknown) {
				t.Fatalf("seed %d: Run returned %v, expected an incomplete import with an unknown outcome", seed, err)
			}
			_, err = importText(t, Config{Writer: cluster}, strings.Join(lines[incomplete.ResumeLine-1:], ""))
			if err != nil || !maps.Equal(cluster.records, expected) {
				t.Fatalf("seed %d: resuming at line %d gave %v and different records", seed, incomplete.ResumeLine, err)
			}
		})
	}
}

func TestOnlyDeletedStatusDeletesAccount(t *testing.T) {
	text := formatLine("a", "1", "v") + formatAccountEvent("a",
		"deleted") + formatLine("a", "2", "v") + formatAccountEvent("a", "deactivated")
	for isKept, expected := range map[bool]Counts{
		false: {Put: 2, AccountsDeleted: 1, Skipped: 1}, true: {Put: 2, Skipped: 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newFakeCluster(t)
			counts, err := importText(t, Config{Writer: cluster, KeepDeletedAccounts: isKept}, text)
			_, hasFirst := cluster.records[recordName{"a", "1"}]
			if err != nil || counts != expected || hasFirst != isKept || cluster.records[recordName{"a", "2"}] != "v" {
				t.Errorf("KeepDeletedAccounts %t: error %v, counts %+v, records %v",
					isKept, err, counts, cluster.records)
			}
		})
	}
}

func TestBadLineStopsAfterEarlierLinesUnlessHandled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		text := formatLine("a", "1", "v") + "\n{bad\n" + formatLine("a", "2", "v")
		cluster := newFakeCluster(t)
		counts, err := importText(t, Config{Writer: cluster}, text)
		if err == nil || !strings.HasPrefix(err.Error(), "line 3: invalid JSON") ||
			counts != (Counts{Put: 1, Bad: 1}) || len(cluster.records) != 1 {
			t.Errorf("error %v, counts %+v, records %v; expected a stop at line 3", err, counts, cluster.records)
		}
		var badLine int64
		counts, err = importText(t, Config{Writer: cluster, OnBadLine: func(err *LineError) {
			badLine = err.Line
		}}, text)
		if err != nil || badLine != 3 || counts != (Counts{Put: 2, Bad: 1}) {
			t.Errorf("error %v, bad line %d, counts %+v; expected only line 3 to be left out", err, badLine, counts)
		}
	})
}

func TestLineNumbersSpanBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const goodLineCount = 3 * maxBlockLineCount
		var text strings.Builder
		for index := range goodLineCount {
			text.WriteString(formatLine("a", fmt.Sprint(index), strings.Repeat("v", index%500*index%700)))
		}
		cluster := newFakeCluster(t)
		_, err := importText(t, Config{Writer: cluster},
			text.String()+"{bad\n"+strings.Repeat(formatLine("b", "k", "v"), goodLineCount))
		incomplete, ok := errors.AsType[*IncompleteError](err)
		if !ok || incomplete.ResumeLine != goodLineCount+1 || len(cluster.records) != goodLineCount {
			t.Errorf("error %v and %d records; expected a stop after line %d", err, len(cluster.records), goodLineCount)
		}
	})
}

func TestImportAcceptsCommonFileForms(t *testing.T) {
	plain := formatLine("a", "1", "é") + `{"did":"a","kind":"identity"}` + "\n" + formatLine("b", "2", "v")
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"byte order mark": "\ufeff" + plain, "CRLF": strings.ReplaceAll(plain, "\n", "\r\n"), "UTF-16": utf16,
		"blank lines": strings.ReplaceAll(plain, "\n", "\n \t\n\n"), "no final newline": strings.TrimSpace(plain),
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newFakeCluster(t)
			counts, err := importText(t, Config{Writer: cluster}, text)
			expected := map[recordName]string{{"a", "1"}: "é", {"b", "2"}: "v"}
			if err != nil || counts != (Counts{Put: 2, Skipped: 1}) || !maps.Equal(cluster.records, expected) {
				t.Errorf("%s: error %v, counts %+v, records %v", name, err, counts, cluster.records)
			}
		})
	}
}

func TestLineLimitAdmitsTheLargestValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		largest := `{` + names + `,"value":"` + strings.Repeat(`\u0000`, record.MaxValueBytes) + `"}` + "\n"
		counts, err := importText(t, Config{Writer: newFakeCluster(t)}, largest+strings.Repeat("x", maxLineBytes+1))
		if err == nil || !strings.HasPrefix(err.Error(), "line 2: the line is longer") || counts.Put != 1 {
			t.Errorf("error %v, counts %+v; expected line 1 to be imported and line 2 to be too long", err, counts)
		}
	})
}

func TestOneAccountIsBatchedAndPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineCount, rate = 10_000, 1000
		var text strings.Builder
		for index := range lineCount {
			text.WriteString(formatLine("a", fmt.Sprint(index), "v"))
		}
		cluster, startTime := newFakeCluster(t), time.Now()
		_, err := importText(t, Config{Writer: cluster, Rate: rate}, text.String())
		if err != nil || len(cluster.records) != lineCount {
			t.Fatalf("error %v and %d records, expected %d", err, len(cluster.records), lineCount)
		}
		if cluster.writeCount > lineCount/maxBatchLineCount+2 {
			t.Errorf("%d lines took %d writes, expected full batches of %d",
				lineCount, cluster.writeCount, maxBatchLineCount)
		}
		if elapsed := time.Since(startTime).Round(time.Second); elapsed != lineCount/rate*time.Second {
			t.Errorf("%d lines at %d a second took %v of fake time", lineCount, rate, elapsed)
		}
	})
}

func TestPermanentBackpressureBoundsMemoryAndEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		cluster.decide = func(int) error { return client.ErrBufferFull }
		reader, writer := io.Pipe()
		writtenBytes := make(chan int, 1)
		go func() {
			line, byteCount := []byte(formatLine("a", "k", strings.Repeat("v", 100_000))), 0
			for _, err := writer.Write(line); err == nil; _, err = writer.Write(line) {
				byteCount += len(line)
			}
			writtenBytes <- byteCount
		}()
		if err := New(Config{Writer: cluster}).Run(t.Context(), reader); !errors.Is(err, client.ErrBufferFull) {
			t.Errorf("Run returned %v, expected ErrBufferFull", err)
		}
		// Besides the waiting blocks, one is being queued, one is being sent, and one is being read.
		const limitBytes = maxQueuedBytes + (readAheadBlockCount+3)*blockBytes
		if byteCount := <-writtenBytes; byteCount > limitBytes {
			t.Errorf("the import read %d bytes without writing any, the limit is %d", byteCount, limitBytes)
		}
	})
}

func TestCancellationInterruptsBlockedInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		go func() { _, _ = io.WriteString(writer, formatLine("a", "k", "v")+`{"acc`) }()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		job := New(Config{Writer: newFakeCluster(t)})
		incomplete, ok := errors.AsType[*IncompleteError](job.Run(ctx, reader))
		if !ok || incomplete.ResumeLine != 2 || !errors.Is(incomplete, context.DeadlineExceeded) ||
			job.GetCounts() != (Counts{Put: 1}) {
			t.Errorf("error %v, counts %+v; expected a cancellation at line 2", incomplete, job.GetCounts())
		}
	})
}

func TestReadErrorIsReported(t *testing.T) {
	failure := errors.New("disk failure")
	job := New(Config{Writer: newFakeCluster(t)})
	if err := job.Run(t.Context(), io.NopCloser(iotest.ErrReader(failure))); !errors.Is(err, failure) {
		t.Errorf("Run returned %v, expected %v", err, failure)
	}
}

// delayedCluster answers a write after delay. It refuses one of the account "refused" after a second.
type delayedCluster struct{ delay time.Duration }

func (delayedCluster) CheckLosses(context.Context) error { return nil }

func (c delayedCluster) Write(ctx context.Context, write client.Write) (client.Revision, error) {
	if write.Account == "refused" {
		time.Sleep(time.Second)
		return "", client.ErrDataCorrupt
	}
	select {
	case <-time.After(c.delay):
		return "revision", nil
	case <-ctx.Done():
		return "", client.ErrOutcomeUnknown
	}
}

func TestStoppedImportResolvesOrReportsWritesInFlight(t *testing.T) {
	for name, test := range map[string]struct {
		secondAccount           string
		signalDelay, replyDelay time.Duration
		resumeLine              int64
		isUnknown               bool
	}{
		"signal, late reply":  {"b", time.Second, 7 * time.Second, 3, false},
		"signal, no reply":    {"b", time.Second, time.Hour, 1, true},
		"refusal, late reply": {"refused", time.Hour, 7 * time.Second, 2, false},
		"refusal, no reply":   {"refused", time.Hour, time.Hour, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), test.signalDelay)
				defer cancel()
				input := strings.NewReader(formatLine("a", "k", "v") + formatLine(test.secondAccount, "k", "v"))
				err := New(Config{Writer: delayedCluster{test.replyDelay}}).Run(ctx, io.NopCloser(input))
				incomplete, ok := errors.AsType[*IncompleteError](err)
				if !ok || incomplete.ResumeLine != test.resumeLine ||
					errors.Is(err, client.ErrOutcomeUnknown) != test.isUnknown ||
					strings.Contains(err.Error(), "wait 120 s") != test.isUnknown {
					t.Errorf("Run returned %v, expected resume line %d and isUnknown %t",
						err, test.resumeLine, test.isUnknown)
				}
			})
		})
	}
}
