package bucketserver_test

import (
	"testing"

	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
)

func TestPlaceholdersAreListedAndReadAsZeros(t *testing.T) {
	directory := t.TempDir()
	if err := bucketserver.WritePlaceholders(directory, []bucketserver.Placeholders{
		{Bucket: "qshard", KeyPrefix: "a/", FirstNumber: 9, Count: 2, SizeBytes: 1 << 40},
	}); err != nil {
		t.Fatal(err)
	}
	server := servertest.Start(t, bucketserver.Config{Directory: directory})
	listing := server.Expect(200, "GET", "/qshard?list-type=2", "").Body
	for _, expected := range []string{"<Key>a/9</Key>", "<Key>a/10</Key>", "<KeyCount>2<", "<Size>1099511627776<"} {
		expectText(t, listing, expected)
	}
	expectText(t, server.Expect(206, "GET", "/qshard/a/10", "", "Range", "bytes=5-7").Body, "\x00\x00\x00")
	server.Expect(404, "GET", "/qshard/a/11", "")
}
