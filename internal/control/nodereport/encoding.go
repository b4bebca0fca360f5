package nodereport

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// jsonOptions accepts invalid UTF-8, because the text of a failure can quote arbitrary bytes.
var jsonOptions = json.JoinOptions(jsonv1.FormatDurationAsNano(true),
	jsonv1.OmitEmptyWithLegacySemantics(true), jsontext.AllowInvalidUTF8(true), json.Deterministic(true))

// Encode returns the payload of a report frame, without the fields that version lacks.
func Encode(report *Report, version clusterversion.Version) ([]byte, error) {
	encoded, err := json.Marshal(report, jsonOptions)
	if err != nil || version >= clusterversion.Newest {
		return encoded, err
	}
	return restrictToVersion(encoded, version)
}

// Decode is the inverse of Encode. The result does not refer to payload.
func Decode(payload []byte) (*Report, error) {
	report := new(Report)
	return report, json.Unmarshal(payload, report, jsonOptions)
}
