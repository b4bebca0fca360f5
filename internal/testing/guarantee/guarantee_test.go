package guarantee

import "testing"

func TestShardMayWaitOnlyAsDocumented(t *testing.T) {
	for _, c := range []struct {
		replicas, witnesses, silent string
		mayWait                     bool
	}{
		{"oab", "xyz", "oxyz", false},
		{"oab", "xyz", "abxyz", false},
		{"oab", "xyz", "oax", false},
		{"oab", "xyz", "oaxy", true},
		{"oab", "xyz", "oab", true},
		{"oab", "x", "oa", false},
		{"oab", "x", "oax", true},
		{"oab", "", "oa", true},
		{"oa", "", "o", false},
	} {
		reason := ExplainWait([]byte(c.replicas), []byte(c.witnesses), []byte(c.silent))
		if (reason != "") != c.mayWait {
			t.Errorf("%+v: the reason to wait is %q", c, reason)
		}
	}
}
