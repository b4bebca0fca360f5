package settings

import (
	"cmp"
	"errors"
	"strings"
	"time"
)

// HistoryGapName is the name of Values.HistoryGap.
const HistoryGapName = "history-gap"

// HistoryGap is a period between two Unix times whose writes a rebuild has copied only as their sum, and under later
// commit times. The zero value is none.
type HistoryGap struct{ StartUs, EndUs int64 }

// String returns an interval of ISO 8601, or "" for none.
func (g HistoryGap) String() string {
	if g == (HistoryGap{}) {
		return ""
	}
	format := func(timeUs int64) string { return time.UnixMicro(timeUs).UTC().Format(time.RFC3339Nano) }
	return format(g.StartUs) + "/" + format(g.EndUs)
}

// IsValid reports whether g is not zero, and its String can be parsed.
func (g HistoryGap) IsValid() bool {
	return 0 <= g.StartUs && g.StartUs < g.EndUs && time.UnixMicro(g.EndUs).UTC().Year() <= 9999
}

// Extend returns the shortest gap that covers g and other.
func (g HistoryGap) Extend(other HistoryGap) HistoryGap {
	if g == (HistoryGap{}) || other == (HistoryGap{}) {
		return cmp.Or(g, other)
	}
	return HistoryGap{min(g.StartUs, other.StartUs), max(g.EndUs, other.EndUs)}
}

func parseHistoryGap(text string) (HistoryGap, error) {
	if text == "" {
		return HistoryGap{}, nil
	}
	startText, endText, _ := strings.Cut(text, "/")
	start, startErr := time.Parse(time.RFC3339Nano, startText)
	end, endErr := time.Parse(time.RFC3339Nano, endText)
	gap := HistoryGap{start.UnixMicro(), end.UnixMicro()}
	if startErr != nil || endErr != nil || !gap.IsValid() {
		return HistoryGap{}, errors.New("must be empty, or START/END with two ascending RFC 3339 times from 1970 on")
	}
	return gap, nil
}
