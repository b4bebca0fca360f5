package changefeed

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/storage/changelog"
)

const shardCount = 2

// fakeShard has a write at each index through durableIndex, whose commit time is the index in milliseconds.
type fakeShard struct {
	durableIndex uint64
	valueBytes   int
	isCutOff     bool

	source          record.SourcePosition
	isSourceUnknown bool
}

func (s *fakeShard) GetCommitPosition() record.Position {
	return record.Position{Epoch: 1, Index: s.durableIndex}
}

// HasReachedEpoch answers for a log whose entries from index 3 on follow a cold start.
func (s *fakeShard) HasReachedEpoch(
	limit record.Position, _ *changelog.Demand,
) (hasReached, isLoading bool, _ *record.Error) {
	return limit.Index >= 3, false, nil
}

func (s *fakeShard) GetSource() (record.SourcePosition, bool) { return s.source, !s.isSourceUnknown }

func (s *fakeShard) RequestConfirmation() uint64 { return 1 }
func (s *fakeShard) IsConfirmed(uint64) bool     { return !s.isCutOff }

func (s *fakeShard) ReadChanges(query changelog.Query) (page changelog.Page, _ *record.Error) {
	page.EndIndex = min(query.AfterIndex, s.durableIndex)
	if query.SinceUs != 0 {
		page.EndIndex = min(uint64(query.SinceUs-1)/1000, s.durableIndex)
	}
	write := record.AppendWriteHeader(nil, &record.WriteHeader{Account: []byte("a"), OperationCount: 1})
	write = record.AppendOperation(write, &record.Operation{Value: make([]byte, s.valueBytes)})
	for page.EndIndex < s.durableIndex && len(page.Entries) < query.MaxCount &&
		len(page.Entries)*len(write) < query.MaxBytes {
		page.EndIndex++
		page.Entries = append(page.Entries, record.NewWriteEntry(nil, record.Position{
			Epoch: 1, Index: page.EndIndex,
		}, int64(page.EndIndex)*1000, write))
	}
	page.HasMore = page.EndIndex < s.durableIndex
	return page, nil
}

type fixture struct {
	*Feed
	t       rapid.TB
	now     time.Duration
	shards  [shardCount]fakeShard
	current clustermap.Map
	client  wiretest.Recorder
	cursor  *change.Cursor
	// lacksTimelines marks a client of minor version 1.
	lacksTimelines bool
}

func newFixture(t rapid.TB, sinceUs int64) *fixture {
	f := &fixture{t: t, now: time.Hour, current: clustermap.Map{Shards: make([]clustermap.Shard, shardCount)}}
	f.cursor, _ = change.NewCursor("cluster", shardCount, 0, 1, sinceUs)
	f.Feed = New(Config{
		FindSource: func(id record.ShardID) (Source, *record.Error) { return &f.shards[id], nil },
		GetMap:     func() *clustermap.Map { return &f.current }, GetNow: func() time.Duration { return f.now },
		HasTimelines:     func(wire.Sender) bool { return !f.lacksTimelines },
		GetClusterTimeMs: func() int64 { return f.now.Milliseconds() },
		GetRetention:     func() time.Duration { return time.Minute },
	})
	return f
}

func (f *fixture) sendRequest(callID uint64, maxCount int, wait time.Duration) {
	request := f.cursor.NewRequest([]record.ShardID{0, 1})
	request.MaxCount, request.Wait = maxCount, wait
	f.HandleRequest(&f.client, callID, change.AppendRequest(nil, request))
}

// runFor returns the replies within duration.
func (f *fixture) runFor(duration time.Duration) (replies []wire.Reply) {
	for end := f.now + duration; f.now < end; f.now += time.Millisecond {
		if f.now%(50*time.Millisecond) == 0 {
			f.Tick()
		}
		f.Advance(end)
	}
	for _, frame := range f.client.TakeFrames() {
		reply, _ := wire.ParseReply(frame.Payload)
		replies = append(replies, reply)
	}
	return replies
}

func (f *fixture) expectReply(within time.Duration) *change.Reply {
	f.t.Helper()
	replies := f.runFor(within)
	if len(replies) != 1 || replies[0].Failure != nil {
		f.t.Fatalf("the replies are %+v, expected one success", replies)
	}
	reply, err := change.ParseReply(replies[0].Body)
	if err != nil {
		f.t.Fatal(err)
	}
	f.cursor.RecordTime(reply.NowUs)
	return reply
}

func TestWritesAndLossesArriveOnceWhereverTheConsumerStops(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const logLength = 12
		firstIndex := rapid.Uint64Range(1, logLength+1).Draw(t, "first index")
		f := newFixture(t, int64(firstIndex)*1000)
		var expected, actual []string
		for index := uint64(1); index <= logLength; index++ {
			expected = append(expected, fmt.Sprint(index, 0))
			for range rapid.SampledFrom([]int{0, 0, 0, 1, 2}).Draw(t, "loss count") {
				report := clustermap.LossReport{
					Epoch: record.Epoch(len(f.current.LossReports) + 2), LastPosition: record.Position{Index: index},
					TimeMs: int64(index),
				}
				f.current.LossReports, expected = append(f.current.LossReports, report),
					append(expected, fmt.Sprint(index, report.Epoch))
			}
			if index < firstIndex {
				expected = nil
			}
		}
		for range 4 * logLength {
			f.shards[0].durableIndex = min(
				f.shards[0].durableIndex+rapid.Uint64Range(1, logLength).Draw(t, "flushed count"), logLength)
			f.sendRequest(1, rapid.IntRange(1, 5).Draw(t, "limit"), 0)
			for _, section := range f.expectReply(2 * time.Millisecond).Sections {
				items := section.Items[:min(rapid.IntRange(1, 5).Draw(t, "consumed count"), len(section.Items))]
				for _, item := range items {
					actual = append(actual, fmt.Sprint(item.Revision.Index, item.LossEpoch))
				}
				f.cursor.Consume(&section, len(items))
			}
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("the consumer got %q, expected %q", actual, expected)
		}
	})
}

func TestLossOfConsumedEntriesRewindsTheCursor(t *testing.T) {
	f := newFixture(t, 1)
	f.cursor.Positions[0].NextIndex, f.shards[0].durableIndex = 10, 7
	f.current.LossReports = []clustermap.LossReport{{Epoch: 2, LastPosition: record.Position{Index: 5}}}
	f.sendRequest(1, 100, 0)
	section := f.expectReply(time.Second).Sections[0]
	if len(section.Items) != 1 || section.End != (change.Position{NextIndex: 6, LossEpoch: 2}) {
		t.Errorf("the section is %+v, expected only the loss, and index 6 next", section)
	}
}

func TestDroppedLossReportExpiresOnlyCursorsThatMayNeedIt(t *testing.T) {
	for name, test := range map[string]struct {
		sinceUs   int64
		position  change.Position
		isExpired bool
	}{
		"position before the dropped report": {1, change.Position{NextIndex: 4}, true},
		"position after the next one":        {1, change.Position{NextIndex: 6, LossEpoch: 3}, false},
		"time before the dropped report":     {1000, change.Position{}, true},
		"time after the next one":            {6000, change.Position{}, false},
		"present":                            {0, change.Position{}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.sinceUs)
			f.cursor.Positions[0], f.shards[0].durableIndex = test.position, 9
			for offset, index := range []uint64{2, 5, 8} {
				report := clustermap.LossReport{
					Epoch: record.Epoch(offset + 2), LastPosition: record.Position{Index: index}, TimeMs: int64(index),
				}
				f.current.LossReports = append(f.current.LossReports, report)
			}
			f.current.TrimLossReports(2)
			f.sendRequest(1, 100, 0)
			section := f.expectReply(time.Second).Sections[0]
			isFailed := section.State == change.Failed
			if isFailed != test.isExpired || isFailed && section.Failure.Code != record.CodeCursorExpired {
				t.Errorf("the section is %+v, expected cursor_expired: %t", section, test.isExpired)
			}
		})
	}
}

func TestUnconfirmedShardGivesNothingAndStallsNoOther(t *testing.T) {
	f := newFixture(t, 1)
	f.shards = [...]fakeShard{{durableIndex: 1, isCutOff: true}, {durableIndex: 1}}
	f.sendRequest(1, 100, change.MaxWait)
	sections := f.expectReply(2 * stragglerTimeout).Sections
	if sections[0].State != change.Failed || len(sections[0].Items) != 0 || len(sections[1].Items) != 1 {
		t.Errorf("the sections are %+v", sections)
	}
}

func TestStaleOwnerGivesNoPresentPosition(t *testing.T) {
	f := newFixture(t, 0)
	f.shards = [...]fakeShard{{durableIndex: 5, isCutOff: true}, {durableIndex: 5}}
	f.sendRequest(1, 100, 0)
	for _, section := range f.expectReply(2 * confirmationTimeout).Sections {
		f.cursor.Consume(&section, 0)
	}
	positions := f.cursor.Positions
	if positions[0].NextIndex != 0 || positions[1] != (change.Position{Shard: 1, NextIndex: 6, OpeningEpoch: 1}) {
		t.Errorf("the positions are %+v, expected none, and index 6 after epoch 1", positions)
	}
}

func TestPollEndsWithChangeWaitCancellationOrRetention(t *testing.T) {
	f := newFixture(t, 1)
	f.sendRequest(1, 1, time.Second)
	if replies := f.runFor(time.Second); len(replies) > 0 {
		t.Fatalf("an idle poll was answered early: %+v", replies)
	}
	f.expectReply(100 * time.Millisecond)

	f.sendRequest(2, 1, change.MaxWait)
	f.sendRequest(3, 1, change.MaxWait)
	f.runFor(time.Second)
	f.Cancel(&f.client, 2)
	f.shards[1].durableIndex = 1
	f.expectReply(100 * time.Millisecond)

	f.now += time.Minute + time.Second
	f.sendRequest(4, 1, 0)
	replies := f.runFor(time.Second)
	if replies[0].Failure == nil || replies[0].Failure.Code != record.CodeCursorExpired || f.positionCount != 0 {
		t.Errorf("an old cursor gave %+v, and %d positions are still held", replies, f.positionCount)
	}
}

func TestFloodOfConsumersIsBounded(t *testing.T) {
	f := newFixture(t, 1)
	f.shards[0] = fakeShard{durableIndex: 1000, valueBytes: 64 << 10}
	const admittedCount = maxPositionCount / minPositionCount
	for callID := range uint64(admittedCount + 5) {
		f.sendRequest(callID, 1000, 0)
	}
	if refusals := f.runFor(0); len(refusals) != 5 {
		t.Errorf("%d polls were refused, expected 5", len(refusals))
	}
	const duration = 10 * time.Millisecond
	const maxReplyCount = int((duration+maxBurst)*workBytesPerSecond/time.Second)/change.MaxReplyBytes + 1
	if replyCount := len(f.runFor(duration)); replyCount == 0 || replyCount > maxReplyCount {
		t.Errorf("%d polls were answered in %v, expected 1 to %d", replyCount, duration, maxReplyCount)
	}
	f.CancelClient(&f.client)
	if f.positionCount != 0 {
		t.Errorf("%d positions are held after the connection ended", f.positionCount)
	}
}

func TestCursorBeyondLogExpiresOnlyOnConfirmedOwner(t *testing.T) {
	for isCutOff, expected := range map[bool]record.Code{
		false: record.CodeCursorExpired, true: record.CodeUnavailable,
	} {
		f := newFixture(t, 1)
		f.shards[0], f.cursor.Positions[0].NextIndex = fakeShard{durableIndex: 5, isCutOff: isCutOff}, 7
		f.sendRequest(1, 10, 0)
		section := f.expectReply(2 * confirmationTimeout).Sections[0]
		if section.Failure == nil || section.Failure.Code != expected {
			t.Errorf("with isCutOff=%t the section is %+v, expected %v", isCutOff, section, expected)
		}
	}
}

// Replicas that were all declared dead by mistake still confirm each other.
func TestReplacedOwnerDoesNotExpireCursorOfLaterEpoch(t *testing.T) {
	f := newFixture(t, 1)
	f.shards[0].durableIndex = 5
	f.cursor.Positions[0].NextIndex, f.cursor.Positions[0].LossEpoch = 7, 2
	f.sendRequest(1, 10, 0)
	for _, section := range f.expectReply(2 * confirmationTimeout).Sections {
		if section.Failure != nil {
			t.Errorf("the section is %+v, expected no failure", section)
		}
	}
}

func TestPositionBeyondInheritedLogNeedsBranchEpoch(t *testing.T) {
	for position, isExpired := range map[change.Position]bool{
		{NextIndex: 3}: false, {NextIndex: 4}: true, {NextIndex: 4, OpeningEpoch: 5}: true,
		{NextIndex: 4, LossEpoch: 8}: false, {NextIndex: 4, OpeningEpoch: 9}: false,
	} {
		f := newFixture(t, 1)
		f.startCold(9, 0)
		f.shards[0].durableIndex, f.cursor.Positions[0] = 5, position
		f.sendRequest(1, 1, 0)
		if failure := f.expectReply(time.Second).Sections[0].Failure; (failure != nil) != isExpired {
			t.Errorf("the position %+v gives the failure %v", position, failure)
		}
	}
}

func TestChangeLacksFlagThatOlderConsumersCannotDecode(t *testing.T) {
	encodeWrite := func(condition record.Position) []byte {
		header := record.WriteHeader{Account: []byte("alice"), OperationCount: 1, IfUnchangedAfter: condition}
		return record.AppendOperation(record.AppendWriteHeader(nil, &header),
			&record.Operation{Collection: []byte("posts"), Key: []byte("1"), Value: []byte("hello")})
	}
	condition := record.Position{Epoch: 1, Index: 1}
	entry := record.NewWriteEntry(nil, record.Position{Epoch: 1, Index: 2}, 1, encodeWrite(condition))
	var section change.Section
	p := poll{Request: &change.Request{}}
	p.fillSection(&section, &changelog.Page{Entries: []record.Entry{entry}, EndIndex: 2}, nil)
	if actual, expected := section.Items[0].Write, encodeWrite(record.Position{}); !bytes.Equal(actual, expected) {
		t.Errorf("the change is %x, expected %x", actual, expected)
	}
	if entry.Write().IfUnchangedAfter != condition {
		t.Error("the log entry has lost its condition")
	}
}

// omittingShard omits as many writes as a query permits.
type omittingShard struct {
	fakeShard
	omittedCount int
}

func (s *omittingShard) ReadChanges(query changelog.Query) (changelog.Page, *record.Error) {
	count := query.MaxOmittedCount
	s.omittedCount += count
	return changelog.Page{EndIndex: uint64(count), HasMore: true, OmittedCount: count}, nil
}

func TestOmittedWritesCountTowardTheRateOfWork(t *testing.T) {
	const pollCount, duration = 1000, 100 * time.Millisecond
	f, shard := newFixture(t, 1), new(omittingShard)
	f.config.FindSource = func(record.ShardID) (Source, *record.Error) { return shard, nil }
	f.cursor.Filter = change.Filter{AccountPrefix: "other"}
	for callID := range uint64(pollCount) {
		f.sendRequest(callID, change.MaxItemCount, 0)
	}
	replyCount := len(f.runFor(duration))
	limit := int((duration+maxBurst)*workBytesPerSecond/time.Second)/overheadBytes + maxOmittedCount
	if replyCount == 0 || shard.omittedCount > limit || shard.omittedCount > (replyCount+1)*maxOmittedCount {
		t.Errorf("%d replies have passed %d writes, expected at most %d each and %d in all",
			replyCount, shard.omittedCount, maxOmittedCount, limit)
	}
}
