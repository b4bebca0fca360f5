package changefeed

import (
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/changelog"
)

// pageRecorder keeps the entries of a page from the poll, which would encode them for a consumer.
type pageRecorder struct {
	Source
	page changelog.Page
}

func (r *pageRecorder) ReadChanges(query changelog.Query) (page changelog.Page, failure *record.Error) {
	// The page of a failed read means nothing, and its IsStalled would hide the failure.
	if page, failure = r.Source.ReadChanges(query); failure == nil {
		r.page = page
	}
	page.Entries = nil
	return page, failure
}

// ReadEntries moves a position that has a NextIndex as a consumer's would be moved, with all its checks, but returns
// the log's entries as they are. The section's only possible item is a loss report, which follows them. The result is
// not confirmed.
func ReadEntries(
	m *clustermap.Map, source Source, position change.Position, query changelog.Query,
) (change.Section, changelog.Page) {
	p := &poll{Request: &change.Request{Origin: change.Origin{SinceUs: 1, IsPresent: true}}, hasTimelines: true}
	recorder := &pageRecorder{Source: source}
	section := p.readInHistory(m, recorder, position, query)
	page := recorder.page
	for len(page.Entries) > 0 && page.Entries[len(page.Entries)-1].Position().Index >= section.End.NextIndex {
		page.Entries = page.Entries[:len(page.Entries)-1]
	}
	return section, page
}
