package clusterversion

import "testing"

func TestParseBuild(t *testing.T) {
	for _, test := range []struct {
		tagged, expectedBuild string
		expectedVersion       Version
	}{
		{TagBuild("v1.2.3+dirty", V3), "v1.2.3+dirty", V3},
		{TagBuild("", 4), "", 4},
		{"(devel)", "(devel)", V2},
		{"", "", V2},
		{"v1/cluster-v300", "v1/cluster-v300", V2},
	} {
		build, version := ParseBuild(test.tagged)
		if build != test.expectedBuild || version != test.expectedVersion {
			t.Errorf("%q gave %q and %d, expected %q and %d",
				test.tagged, build, version, test.expectedBuild, test.expectedVersion)
		}
	}
}
