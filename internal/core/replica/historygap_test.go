package replica

import (
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/settings"
)

func TestHistoryGapRefusesOnlyWhatNeedsIt(t *testing.T) {
	for _, test := range []struct {
		query     record.Query
		isRefused bool
	}{
		{record.Query{Kind: record.QueryExport, AtUs: 10}, false},
		{record.Query{Kind: record.QueryExport, AtUs: 11}, true},
		{record.Query{Kind: record.QueryDifference, AtUs: 5}, false},
		{record.Query{Kind: record.QueryDifference, AtUs: 19}, true},
		{record.Query{Kind: record.QueryDifference, AtUs: 20}, false},
		{record.Query{Kind: record.QueryChangedKeys, AtUs: 5}, true},
		{record.Query{Kind: record.QueryChangedKeys, AtUs: 15, Snapshot: 1}, false},
		{record.Query{Kind: record.QueryChangedKeys, AtUs: 20}, false},
	} {
		failure := checkHistoryGap(settings.HistoryGap{StartUs: 10, EndUs: 20}, &test.query)
		if (failure != nil) != test.isRefused || checkHistoryGap(settings.HistoryGap{}, &test.query) != nil {
			t.Errorf("%+v gave %v", test, failure)
		}
	}
}
