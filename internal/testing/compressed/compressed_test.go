package compressed

import (
	"bytes"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/wuhollow/qshard/internal/storage/table/lzpack"
)

func TestExpandReplacesEachFrameByItsContent(t *testing.T) {
	encoder, err := zstd.NewWriter(nil)
	if err != nil {
		t.Fatal(err)
	}
	var data, expected []byte
	for _, word := range []string{"first", "second"} {
		content := bytes.Repeat([]byte(word+" content "), 100)
		data = append(encoder.EncodeAll(content, append(lzpack.Encode(data, content), "raw"...)), "raw"...)
		expected = slices.Concat(expected, content, []byte("raw"), content, []byte("raw"))
	}
	if actual := bytes.Join(slices.Collect(Expand(data)), nil); !bytes.Equal(actual, expected) {
		t.Errorf("the parts are %q, expected %q", actual, expected)
	}
}
