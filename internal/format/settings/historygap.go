package settings

import (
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

// Extend returns the shortest gap that covers g and other, which is not zero.
func (g HistoryGap) Extend(other HistoryGap) HistoryGap {
	if g == (HistoryGap{}) {
		return other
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
	// A year that only its time zone keeps within four digits would not be read back.
	if startErr != nil || endErr != nil || start.Unix() < 0 || end.UTC().Year() > 9999 ||
		start.UnixMicro() >= end.UnixMicro() {
		return HistoryGap{}, errors.New("must be empty, or START/END with two ascending RFC 3339 times from 1970 on")
	}
	return HistoryGap{start.UnixMicro(), end.UnixMicro()}, nil
}
