package httpapi

import (
	"bytes"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wuhollow/qshard/internal/format/jsonl"
	"github.com/wuhollow/qshard/internal/format/record"
)

const byteOrderMark = "\xef\xbb\xbf"

func decodeBody(text []byte, body any) error {
	return jsonl.Decode("the body", bytes.TrimPrefix(text, []byte(byteOrderMark)), body)
}

// decodeArray passes each element of the member name to consume. It stops at maxCount, so that a long
// array costs no more than a full one.
func decodeArray[Element any](
	decoder *jsontext.Decoder, name string, maxCount int, consume func(index int, element *Element) error,
) error {
	token, err := decoder.ReadToken()
	if err != nil {
		return err
	}
	if token.Kind() != '[' {
		return newInvalidArgumentError("%s must be an array", name)
	}
	for index := 0; decoder.PeekKind() != ']'; index++ {
		var element Element
		if err := json.UnmarshalDecode(decoder, &element); err != nil {
			return err
		}
		if index == maxCount {
			return record.Errorf(record.CodeTooLarge, "the request has more than %d %s, which is the limit",
				maxCount, name)
		}
		if err := consume(index, &element); err != nil {
			return err
		}
	}
	_, err = decoder.ReadToken()
	return err
}
