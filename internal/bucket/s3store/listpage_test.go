package s3store

import (
	"bytes"
	"encoding/xml"
	"slices"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
)

const exampleEntry = `<Contents><Key>shards/7/tables/3-1000000000012</Key><LastModified>2026-01-01T00:00:00.000Z` +
	`</LastModified><ETag>&quot;9b2cf535f27731c974343645a3985328&quot;</ETag><Size>67108864</Size>` +
	`<Owner><ID>a</ID><Size>1</Size></Owner><StorageClass>STANDARD</StorageClass></Contents>`

func createListDocument(entries string) []byte {
	return []byte(xml.Header + "<ListBucketResult><IsTruncated>false</IsTruncated>" + entries + "</ListBucketResult>")
}

func decodeEntries(document []byte) (objects []bucket.ObjectInfo, _ error) {
	var page struct {
		Contents []struct {
			Key, ETag string
			Size      int64
		}
	}
	err := xml.Unmarshal(document, &page)
	for _, entry := range page.Contents {
		etag := quoteETag(&entry.ETag)
		objects = append(objects, bucket.ObjectInfo{Key: entry.Key, SizeBytes: entry.Size, ETag: etag})
	}
	return objects, err
}

func TestOnlyPlainEntriesAreExtracted(t *testing.T) {
	for entry, expectedCount := range map[string]int{
		exampleEntry: 2,
		"<Contents>\n <Key>a</Key>\n <ETag>&#34;b&#34;</ETag>\n</Contents>": 2,
		"<Contents><Key>a</Key><ETag>b</ETag></Contents>":                   2,
		"<Contents><Key>a&amp;b</Key></Contents>":                           0,
		"<Contents><Key><![CDATA[a]]></Key></Contents>":                     0,
		"<Contents><Key>a</Key><ETag/></Contents>":                          0,
		`<Contents xmlns="a"><Key>a</Key></Contents>`:                       0,
		"<!-- <Contents><Key>a</Key></Contents> -->":                        0,
	} {
		document := createListDocument(exampleEntry + entry)
		extracted, rest := extractEntries(document)
		remaining, restErr := decodeEntries(rest)
		expected, err := decodeEntries(document)
		if err != nil || restErr != nil || len(extracted) != expectedCount || !bytes.Contains(rest, []byte("false")) ||
			!slices.Equal(append(extracted, remaining...), expected) {
			t.Errorf("%s: extracted %v and left %s (%v, %v), expected %d of %v",
				entry, extracted, rest, err, restErr, expectedCount, expected)
		}
	}
}

// FuzzExtractEntries varies the inside of an entry, and compares with the standard decoder.
func FuzzExtractEntries(f *testing.F) {
	f.Add(strings.TrimSuffix(strings.TrimPrefix(exampleEntry, "<Contents>"), "</Contents>"))
	f.Fuzz(func(t *testing.T, inside string) {
		document := createListDocument("<Contents>" + inside + "</Contents>")
		extracted, _ := extractEntries(document)
		expected, err := decodeEntries(document)
		if err == nil && extracted != nil && !slices.Equal(extracted, expected) {
			t.Errorf("extracted %v, expected %v", extracted, expected)
		}
	})
}

func BenchmarkExtractEntries(b *testing.B) {
	document := createListDocument(strings.Repeat(exampleEntry, 1000))
	for b.Loop() {
		extractEntries(document)
	}
}
