package nodereport

import "github.com/wuhollow/qshard/internal/format/status"

// Health is the part of a Report from which status is derived.
type Health struct {
	Failures []status.Failure `json:",omitzero"`
}
