package settings

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
)

func TestDefaults(t *testing.T) {
	expected := Values{72 * time.Hour, 30 * time.Minute, InSync, 0, HistoryGap{}}
	if actual := GetDefaults(); actual != expected {
		t.Errorf("the defaults are %+v, expected %+v", actual, expected)
	}
	if fieldCount := reflect.TypeFor[Values]().NumField(); fieldCount != len(definitions) {
		t.Errorf("Values has %d fields, but there are %d definitions", fieldCount, len(definitions))
	}
}

func TestValidateNamesTheCause(t *testing.T) {
	for _, test := range [][3]string{
		{"retention", "1h", "expected one of commit-policy, "},
		{"history-retention", "3d", "must be a duration"},
		{"history-retention", "", "must be a duration"},
		{"declare-dead-after", "-1s", "must not be negative"},
		{"erasure-delay", "0", "at least 1s"},
		{"history-gap", "2027-01-02T00:00:00Z/2027-01-01T00:00:00Z", "two ascending"},
		{"history-gap", "2027-01-02T00:00:00Z/9999-12-31T23:00:00-05:00", "two ascending"},
		{"commit-policy", "all", `"quorum"`},
	} {
		err := Assignments{test[0]: test[1]}.Validate()
		if err == nil || !strings.Contains(err.Error(), test[0]) || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("%s=%s gave the error %v, expected %q", test[0], test[1], err, test[2])
		}
	}
}

func TestFirstRecordHasTheSafestValues(t *testing.T) {
	safe := Values{time.Hour, time.Hour, InSync, 0, HistoryGap{}}
	risky := Values{0, 2 * time.Hour, Quorum, time.Minute, HistoryGap{}}
	for _, test := range []struct {
		nodeFlags []Assignments
		expected  Values
	}{
		{[]Assignments{safe.Format(), risky.Format()}, safe},
		{[]Assignments{risky.Format(), safe.Format()}, safe},
		{[]Assignments{nil, risky.Format(), {"declare-dead-after": "20s"}}, risky},
		{nil, GetDefaults()},
	} {
		r := NewRecord(test.nodeFlags...)
		if r.Values != test.expected {
			t.Errorf("the flags %v gave %+v, expected %+v", test.nodeFlags, r.Values, test.expected)
		}
		for _, flags := range test.nodeFlags {
			if err := r.CheckFlags(flags); err != nil || r.MaxErasureDelay < r.Apply(flags).ErasureDelay {
				t.Errorf("the flags %v got the error %v and MaxErasureDelay %v", flags, err, r.MaxErasureDelay)
			}
		}
	}
}

func TestOnlyValuesThatTheClusterNeverHadAreRefused(t *testing.T) {
	first := NewRecord(Assignments{"history-retention": "24h"})
	r := first
	for hours := range 3 * maxAcceptedCount {
		r = r.Change(Assignments{"history-retention": fmt.Sprintf("%dh", 100+hours)})
	}
	for _, text := range []string{"24h", "1440m", "100h", "194h", "195h"} {
		if flags := (Assignments{"history-retention": text}); r.CheckFlags(flags) != nil ||
			r.Resolve(flags).HistoryRetention != 195*time.Hour {
			t.Errorf("the flag %s gave %+v and the error %v", text, r.Resolve(flags).Values, r.CheckFlags(flags))
		}
	}
	err := r.CheckFlags(Assignments{"history-retention": "1h"})
	if err == nil || !strings.Contains(err.Error(), "qshard settings history-retention=1h") {
		t.Errorf("a new value gave the error %v", err)
	}
	if first.CheckFlags(Assignments{"history-retention": "100h"}) == nil {
		t.Error("a change has altered the earlier Record")
	}
	if len(r.accepted) >= maxAcceptedCount+len(definitions) {
		t.Errorf("the Record has %d accepted flags", len(r.accepted))
	}
}

func TestMaxErasureDelayNeverFalls(t *testing.T) {
	r := NewRecord().Change(Assignments{"erasure-delay": "2h"}).Change(Assignments{"erasure-delay": "1m"})
	if r.ErasureDelay != time.Minute || r.MaxErasureDelay != 2*time.Hour {
		t.Errorf("the delay is %v and its maximum %v, expected 1m and 2h", r.ErasureDelay, r.MaxErasureDelay)
	}
}

func FuzzRead(f *testing.F) {
	changed := Values{0, time.Second, Quorum, time.Minute, HistoryGap{}}
	for _, r := range []Record{{}, NewRecord().Change(changed.Format())} {
		d := codec.NewDecoder(r.Append(nil))
		if actual := Read(&d); d.Finish() != nil || !reflect.DeepEqual(actual, r) {
			f.Fatalf("%+v was read as %+v", r, actual)
		}
		f.Add(r.Append(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		d := codec.NewDecoder(encoded)
		if r := Read(&d); d.Finish() == nil {
			d = codec.NewDecoder(r.Append(nil))
			if actual := Read(&d); d.Finish() != nil || !reflect.DeepEqual(actual, r) {
				t.Fatalf("%+v was read as %+v", r, actual)
			}
		}
	})
}

func TestHistoryGapIsStoredOnlyIfSet(t *testing.T) {
	r := NewRecord()
	if encoded := r.Append(nil); strings.Contains(string(encoded), HistoryGapName) {
		t.Errorf("%q names a setting that cluster version 5 refuses", encoded)
	}
	expected := HistoryGap{StartUs: 0, EndUs: 1_800_000_000_000_001}
	d := codec.NewDecoder(r.Change(Assignments{HistoryGapName: expected.String()}).Append(nil))
	if actual := Read(&d).HistoryGap; actual != expected || d.Finish() != nil {
		t.Errorf("the gap is %v, expected %v", actual, expected)
	}
}
