package jsonl_test

import (
	"bytes"
	"encoding/json"
	"testing"
	"unicode/utf8"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
)

func TestAppendRecord(t *testing.T) {
	for value, expectedMember := range map[string]string{
		"": `"value":""`, "<é>\"\n": `"value":"<é>\"\n"`, "\xff": `"value_base64":"/w=="`,
	} {
		line := jsonl.AppendRecord(nil, "a", client.Record{
			Collection: "c", Key: `k\`, Revision: "r", Value: []byte(value),
		})
		expected := `{"account":"a","collection":"c","key":"k\\",` + expectedMember + "}\n"
		if string(line) != expected {
			t.Errorf("line is %s, expected %s", line, expected)
		}
	}
}

func FuzzValueRoundTrips(f *testing.F) {
	for _, value := range []string{"", "\x00\u2028\ufffd", "\xed\xa0\x80"} {
		f.Add([]byte(value))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		line := jsonl.AppendRecord(nil, "a", client.Record{Value: value})
		var parsed struct {
			Value       *string
			ValueBase64 []byte `json:"value_base64"`
		}
		err := json.Unmarshal(line, &parsed)
		if err != nil || bytes.Count(line, []byte("\n")) != 1 || (parsed.Value != nil) != utf8.Valid(value) {
			t.Fatalf("line %q gave error %v, or has the wrong form", line, err)
		}
		if parsed.Value != nil {
			parsed.ValueBase64 = []byte(*parsed.Value)
		}
		if !bytes.Equal(parsed.ValueBase64, value) {
			t.Errorf("value %q changed to %q", value, parsed.ValueBase64)
		}
	})
}
