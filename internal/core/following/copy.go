package following

import (
	"github.com/wuhollow/qshard/internal/core/changefeed"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/pull"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage/changelog"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/reads"
	"github.com/wuhollow/qshard/internal/storage/row"
)

var (
	errCopyExpired = record.Errorf(record.CodeCursorExpired,
		"the copy has taken longer than the source's history-retention, so the writes since its start are gone")
	errOldManifest = record.Errorf(record.CodeUnavailable, "the owner's manifest precedes the start of the copy")
)

// emptyLog has nothing after any position, so that a read of it only checks the position.
type emptyLog struct{ changefeed.Source }

func (emptyLog) ReadChanges(query changelog.Query) (changelog.Page, *record.Error) {
	return changelog.Page{EndIndex: query.AfterIndex}, nil
}

// startCopy replies with the next records of the request's only cursor.
func (s *Server) startCopy(client wire.Sender, callID uint64, request *pull.Request) (workBytes int) {
	reply := func(section pull.Section, failure *record.Error) {
		if failure != nil {
			section = pull.Section{State: change.Failed, Failure: failure}
		}
		s.sendReply(client, callID, &pull.Reply{Sections: []pull.Section{section}})
	}
	r, failure := s.beginRead(s.config.GetMap(), request, request.Cursors[0])
	if failure != nil {
		reply(pull.Section{}, failure)
		return 0
	}
	query := changelog.Query{Demand: new(changelog.Demand)}
	checked, _ := changefeed.ReadEntries(r.current, emptyLog{r.shard}, r.getCursor(), query)
	if query.Demand.Submit(); checked.State == change.Failed || checked.State == change.Loading {
		reply(pull.Section{State: checked.State}, checked.Failure)
		return 0
	}
	var page pageCopy
	r.shard.ReadTables(reads.Caller{Connection: client, CallID: callID}, pull.CopyTimeout,
		func(source *reader.Source, m *manifest.Manifest) error {
			page = pageCopy{sectionWriter: r.sectionWriter, source: source, manifest: m, maxBytes: request.MaxBytes}
			return page.run()
		},
		func(failure *record.Error) { reply(page.section, failure) })
	return request.MaxBytes
}

// pageCopy reads, in a task, the records of a manifest that precede the position's NextIndex.
type pageCopy struct {
	sectionWriter
	source   *reader.Source
	manifest *manifest.Manifest
	maxBytes int
	// last is the last record that was passed. It has only an account once that is complete.
	last row.Key
}

func (c *pageCopy) run() error {
	endIndex := c.manifest.Checkpoint.Position.Index
	d := codec.NewDecoder([]byte(c.position.CopiedKey))
	if d.Len() > 0 {
		c.last = row.ReadKey(&d)
	}
	switch {
	case d.Finish() != nil:
		return record.Errorf(record.CodeInvalidArgument, "the standby's copied key is malformed")
	case c.manifest.History.StartIndex >= c.position.NextIndex:
		return errCopyExpired
	case endIndex+1 < c.position.NextIndex:
		return errOldManifest
	}
	c.position.ReliedIndex, c.section.State = max(c.position.ReliedIndex, endIndex), change.HasMore
	first := c.last
	isComplete, err := c.copyAccounts()
	// A page that has met its timeout keeps what it has, and any other error recurs in the next one.
	if err != nil && c.last.Compare(&first) == 0 {
		return err
	}
	if isComplete {
		c.position.Phase, c.position.CopiedKey = record.SourceReplaying, ""
		c.moveTo(c.position.NextIndex)
	}
	c.finish()
	return nil
}

func (c *pageCopy) isFull() bool { return len(c.encoded) > c.maxBytes }

func (c *pageCopy) copyAccounts() (isComplete bool, _ error) {
	if len(c.last.Collection) > 0 {
		if err := c.copyAccount(c.last); err != nil || c.isFull() {
			return false, err
		}
	}
	query := &record.Query{Kind: record.QueryAccounts, Account: c.last.Account, Limit: record.MaxPageLimit}
	accounts, err := parsePage(reader.ListAccounts(c.source, nil, c.manifest, query, nil))
	if err != nil {
		return false, err
	}
	for _, account := range accounts.Rows {
		if !c.hasAccount(record.HashAccount(account.Key)) {
			c.pass(row.Key{Account: account.Key})
		} else if err := c.copyAccount(row.Key{Account: account.Key}); err != nil || c.isFull() {
			return false, err
		}
	}
	return !accounts.HasMore, nil
}

func parsePage(encoded []byte, err error) (record.Page, error) {
	if err != nil {
		return record.Page{}, err
	}
	return record.ParsePage(encoded, nil)
}

// copyAccount adds the account's records after the given key, until the page is full.
func (c *pageCopy) copyAccount(after row.Key) error {
	view := reader.View{Manifest: c.manifest}
	for !c.isFull() {
		encoded, _, err := view.AppendPage(nil, c.source, reader.Request{
			Recorder: new(reader.EmptyRangeRecorder), Query: &record.Query{
				Kind: record.QueryExport, Account: after.Account, Collection: after.Collection, Key: after.Name,
				Limit: record.MaxPageLimit, AcceptsExpiry: true,
			},
		})
		page, err := parsePage(encoded, err)
		if err != nil && record.ConvertError(err).Code != record.CodeNotFound {
			return err
		}
		// An account exists even without records.
		mustCreate := err == nil && len(after.Collection) == 0 && page.Revision.Index < c.position.NextIndex
		if c.addRecords(after.Account, &page, mustCreate); len(c.last.Collection) == 0 {
			return nil
		}
		after = c.last
	}
	return nil
}

// addRecords adds one write for as many of the page's rows as fit, and at least one.
func (c *pageCopy) addRecords(account []byte, page *record.Page, mustCreate bool) {
	header, operations, count := record.WriteHeader{Account: account}, []byte(nil), 0
	for ; count < len(page.Rows) && len(c.encoded)+len(operations) <= c.maxBytes; count++ {
		if next := &page.Rows[count]; next.Revision.Index < c.position.NextIndex {
			header.OperationCount++
			operations = record.AppendOperation(operations, &record.Operation{
				Collection: next.Collection, Key: next.Key, Value: next.Value, ExpiresAtMs: next.ExpiresAtMs,
			})
		}
	}
	if count == len(page.Rows) && !page.HasMore {
		c.pass(row.Key{Account: account})
	} else {
		c.pass(row.Key{Account: account, Collection: page.Rows[count-1].Collection, Name: page.Rows[count-1].Key})
	}
	if header.OperationCount > 0 || mustCreate {
		c.addEntry(record.EntryWrite, append(record.AppendWriteHeader(nil, &header), operations...))
	}
}

func (c *pageCopy) pass(key row.Key) {
	c.last, c.position.CopiedKey = key, string(row.AppendKey(nil, &key))
}
