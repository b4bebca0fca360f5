package cli

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestCursorFileLoadsCursorOfMostShards(t *testing.T) {
	file, err := openCursorFile(filepath.Join(t.TempDir(), "cursor"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.close()
	const shardCount, positionBytes = 1 << 16, 32
	expected := strings.Repeat("A", shardCount*positionBytes)
	if err := file.saveCursor(expected); err != nil {
		t.Fatal(err)
	}
	if actual, err := file.loadCursor(t.Context(), &Streams{}); err != nil || actual != expected {
		t.Errorf("loadCursor returns %d bytes and %v, expected %d", len(actual), err, len(expected))
	}
}
