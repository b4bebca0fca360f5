package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
)

func TestStopFileUsesItsReservedSpace(t *testing.T) {
	n := &node{config: Config{CacheDirectory: t.TempDir()}}
	if err := reserveRecordFile(n.config.CacheDirectory, stopFileName); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(n.config.CacheDirectory, stopFileName)
	reserved, err := os.Stat(path + ".new")
	if err != nil || reserved.Size() == 0 {
		t.Fatalf("the reserved file is %v: %v", reserved, err)
	}
	expected, actual := record.Stop{ClusterID: "source", StandbyID: "standby"}, record.Stop{}
	if err := writeRecordFile(n.config.CacheDirectory, stopFileName, expected); err != nil {
		t.Fatal(err)
	}
	if saved, err := os.Stat(path); err != nil || !os.SameFile(saved, reserved) {
		t.Errorf("the stop is not in the reserved file: %v", err)
	}
	if err := readRecordFile(n.config.CacheDirectory, stopFileName, &actual); err != nil || actual != expected {
		t.Errorf("the saved stop is %+v with %v, expected %+v", actual, err, expected)
	}
}
