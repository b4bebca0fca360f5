package importer

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
	"github.com/wuhollow/qshard/internal/format/record"
)

const names = `"account":"a","collection":"c","key":"k"`

func formatEvent(operation, members string) string {
	return `{"did":"a","kind":"commit","commit":{"operation":"` +
		operation + `","collection":"c","rkey":"k"` + members + `}}`
}

var validLines = map[string]client.Operation{
	`{` + names + `,"value":"h\u00e9\n"}`:                        {Value: []byte("hé\n")},
	`{` + names + `,"value":""}`:                                 {Value: []byte{}},
	`{` + names + `,"value_base64":"/wA="}`:                      {Value: []byte{0xff, 0}},
	` {"revision":"r","did":"other",` + names + `,"value":"v"} `: {Value: []byte("v")},
	formatEvent("create", `,"record": {"b": 1.50, "a":"\u00e9<\/"} `): {
		Value: []byte(`{"b": 1.50, "a":"\u00e9<\/"}`),
	},
	formatEvent("update", `,"record":{}`):                                 {Value: []byte(`{}`)},
	`{` + names + `,"value":"v","op":"put","if_absent":false,"iframe":1}`: {Value: []byte("v")},
	formatEvent("delete", ``):                                             {Delete: true},
}

func TestParseLineAcceptsBothFormats(t *testing.T) {
	for line, operation := range validLines {
		operation.Collection, operation.Key = "c", "k"
		text := []byte(line)
		parsed, err := parseLine(text)
		clear(text) // The scanner reuses its buffer.
		expected := (change{account: "a", operation: operation})
		if err != nil || !reflect.DeepEqual(parsed, expected) {
			t.Errorf("parseLine(%s) = %+v, %v; expected %+v", line, parsed, err, expected)
		}
	}
}

func TestParseLineSkipsEventsWithoutCommit(t *testing.T) {
	for _, line := range []string{
		`{"did":"a","kind":"account","account":{"active":true}}`, `{"did":"a","commit":null}`,
	} {
		if _, err := parseLine([]byte(line)); !errors.Is(err, errNoCommit) {
			t.Errorf("parseLine(%s) returned %v, expected errNoCommit", line, err)
		}
	}
}

func TestParseLineNamesTheCause(t *testing.T) {
	for line, expected := range map[string]string{
		`{` + names:                                               "invalid JSON",
		`{` + names + `,"value":"v"} {}`:                          "invalid JSON",
		`{` + names + `,"value":"` + "\xff" + `"}`:                "invalid UTF-8",
		`{` + names + `,"value":"\ud800 is unpaired"}`:            "surrogate",
		`{` + names + `,"value":"v","value":"w"}`:                 "duplicate",
		`[{` + names + `,"value":"v"}]`:                           "one JSON object",
		`null`:                                                    "expected a record",
		`{"Account":"a","Collection":"c","Key":"k","Value":"v"}`:  "expected a record",
		`{` + names + `}`:                                         `exactly one of "value"`,
		`{` + names + `,"value":null}`:                            `exactly one of "value"`,
		`{` + names + `,"value":"v","value_base64":"dg=="}`:       `exactly one of "value"`,
		`{` + names + `,"value":{"text":"v"}}`:                    `"value" is not a string`,
		`{` + names + `,"value_base64":"!"}`:                      `"value_base64"`,
		`{` + names + `,"value":"v","commit":{}}`:                 `both "commit"`,
		`{"did":"a","collection":"c","key":"k","value":"v"}`:      `"account" is missing`,
		`{"account":"a","key":"k","value":"v"}`:                   `"collection" is missing`,
		`{"account":"a","collection":"c","value":"v"}`:            `"key" is missing`,
		`{"account":"a","collection":"c","key":"\t","value":"v"}`: "key has the control character",
		`{"account":"..","collection":"c","key":"k","value":"v"}`: "account must not be",
		`{` + names + `,"value":"v","if_absent":true}`:            `"if_absent" is not supported`,
		`{` + names +
			`,"value":"v","ifRevision":""}`: `"ifRevision" is not supported`,
		`{` + names + `,"value":"v","op":"delete"}`:                `"op" is not supported`,
		`{` + names + `,"value":"dg==","encoding":"base64"}`:       `"encoding" is not supported`,
		`{"if_absent":true,` + formatEvent("delete", ``)[1:]:       `"if_absent" is not supported`,
		`{"did":"a","kind":"commit"}`:                              `"commit" is missing`,
		`{"did":"a","account":{"did":"b","status":"deleted"}}`:     `"account.did" differs`,
		`{"did":"a","account":{"active":true,"status":"deleted"}}`: `"account.active" is true`,
		`{"did":"a","commit":"x"}`:                                 `"commit" is not an object`,
		formatEvent("create", ``):                                  `"commit.record" is missing`,
		formatEvent("create", `,"record":null`):                    `"commit.record" is missing`,
		formatEvent("upsert",
			`,"record":{}`): `"commit.operation" is "upsert"`,
		`{` + names + `,"value":"` + strings.Repeat("v", record.MaxValueBytes+1) + `"}`: "too_large",
	} {
		if _, err := parseLine([]byte(line)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("parseLine(%.100s) returned %v, expected an error with %q", line, err, expected)
		}
	}
}

// FuzzParseLine checks that whatever is accepted survives an export and another import.
func FuzzParseLine(f *testing.F) {
	for line := range validLines {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		parsed, err := parseLine(text)
		if err != nil || parsed.operation.Delete || parsed.isAccountDeletion {
			return
		}
		operation := parsed.operation
		exported := jsonl.AppendRecord(nil, parsed.account,
			client.Record{Collection: operation.Collection, Key: operation.Key, Value: operation.Value})
		if reparsed, err := parseLine(exported); err != nil || !reflect.DeepEqual(reparsed, parsed) {
			t.Fatalf("parseLine(%s) = %+v, %v; expected %+v", exported, reparsed, err, parsed)
		}
	})
}

func BenchmarkParseLine(b *testing.B) {
	text := []byte(formatEvent("create", `,"record":{"text":"`+strings.Repeat("word ", 90)+`"}`))
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		if _, err := parseLine(text); err != nil {
			b.Fatal(err)
		}
	}
}

// An owner would refuse the whole write that has such a line.
func TestParseLineMakesTheOwnersChecks(t *testing.T) {
	const marker = `"account":"a","collection":"$qshard.import","key":"1234567890123456-0123456789abcdef"`
	for members, expected := range map[string]string{
		names + `,"expires_at":"9999-12-31T23:59:59-05:00"`: "after the year 9999",
		marker: "reserved for backfills",
	} {
		_, err := parseLine([]byte(`{"value":"v",` + members + `}`))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("a line with %s gave %v, expected an error with %q", members, err, expected)
		}
	}
}
