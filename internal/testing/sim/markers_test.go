package sim

import (
	"slices"
	"testing"
)

func TestOnlyWholeMarkersAreFound(t *testing.T) {
	marker := formatMarker(1290)
	data := markerPrefix + "0000000000000001" + marker + marker[:len(marker)-1]
	if numbers := listMarkers([]byte(data)); !slices.Equal(numbers, []int{1290}) {
		t.Errorf("%q has the markers %v, expected [1290]", data, numbers)
	}
}
