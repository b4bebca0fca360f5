package record_test

import (
	"bytes"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
)

func TestValidateNameJudgesEachByteAtEachOffset(t *testing.T) {
	for _, filler := range []string{" ", "~"} {
		for offset := range 17 {
			for value := range 256 {
				name := bytes.Repeat([]byte(filler), 17)
				name[offset] = byte(value)
				if err := record.ValidateName("name", name, len(name)); (err == nil) != (' ' <= value && value <= '~') {
					t.Errorf("%q has the error %v", name, err)
				}
			}
		}
	}
}
