package clustermap

import (
	"slices"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

func TestLastMapRefusesRestoredClusterThatNodeHasLeft(t *testing.T) {
	var last LastMap
	for _, id := range []string{"a", "b", "b", "a", "c"} {
		last = last.BuildNext("s3://name/"+id, &Map{ClusterID: id, Version: 1, IsRestored: true})
	}
	if expected := []string{"b", "a"}; !slices.Equal(last.FormerClusterIDs, expected) {
		t.Errorf("the former clusters are %v, expected %v", last.FormerClusterIDs, expected)
	}
	for id, isRefused := range map[string]bool{"a": true, "b": true, "c": false, "d": false} {
		if err := last.Check(&Map{ClusterID: id, Version: 9, IsRestored: true}); (err != nil) != isRefused {
			t.Errorf("cluster %s gives %v, expected a refusal: %v", id, err, isRefused)
		}
	}
}

func TestLastMapRefusesVersionWithOtherContent(t *testing.T) {
	recorded := newFirstMap(Identity{Incarnation: 1}, 4, clusterversion.V5)
	rewritten := recorded.Clone()
	rewritten.IsInSync = !recorded.IsInSync
	later := rewritten.Clone()
	later.Version++
	last := NewLastMap("s3://name/prefix", recorded)
	for name, test := range map[string]struct {
		found     *Map
		numbered  []byte
		isRefused bool
	}{
		"same version":  {rewritten, nil, true},
		"later version": {later, Encode(rewritten), true},
		"descendant":    {later, Encode(recorded), false},
		"tombstone":     {later, tombstone, false},
		"absent":        {later, nil, false},
	} {
		client := newClient(memstore.New())
		if test.numbered != nil {
			if err := client.Create(t.Context(), GetNumberedKey(recorded), test.numbered); err != nil {
				t.Fatal(err)
			}
		}
		err := last.CheckHistory(t.Context(), client, test.found)
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), "another history") {
			t.Errorf("%s: got %v, expected a refusal: %v", name, err, test.isRefused)
		}
	}
}
