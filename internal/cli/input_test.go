package cli

import (
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/format/jsonl"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestWriteNamesTheFaultOfItsInput(t *testing.T) {
	largest := `{"op":"put","collection":"c","key":"k","value":"` +
		strings.Repeat(`\u0000`, record.MaxValueBytes) + "\"}\n"
	for input, expected := range map[string]string{
		largest + `{"key":1}`:                     "line 2: invalid_argument: the line has a value of the wrong JSON",
		strings.Repeat(largest, 6):                "line 5: too_large: the write has more than",
		strings.Repeat("x", jsonl.MaxLineBytes+3): "line 1 is longer than the limit",
	} {
		var output strings.Builder
		exitCode := Run(t.Context(), []string{"write", "--endpoint=127.0.0.1:0", "alice", "-"},
			&Streams{Input: strings.NewReader(input), Output: &output, Error: &output})
		if exitCode != 1 || !strings.Contains(output.String(), expected) {
			t.Errorf("write exited with %d and printed %.200q, expected 1 and %q", exitCode, output.String(), expected)
		}
	}
}
