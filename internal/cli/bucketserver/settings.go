package bucketserver

import (
	"fmt"
	"slices"
)

const (
	maxDelayMs             = 600_000
	maxLimitPerSecond      = 1_000_000_000
	maxConnectionBytesPerS = 1e12
)

// Settings are the latency, limits and faults in force. They are both the flags of the command and
// the body of /_admin/config. "Put" covers PUT, POST, LIST and DELETE; "get" covers GET and HEAD.
// The zero value injects nothing.
type Settings struct {
	PutLatencyMs []float64 `json:"put_latency_ms" default:"50,500" placeholder:"MIN,MAX" help:"Uniform latency of PUT, LIST and DELETE (default: ${default})."`
	GetLatencyMs []float64 `json:"get_latency_ms" default:"50,500" placeholder:"MIN,MAX" help:"Uniform latency of GET and HEAD (default: ${default})."`
	PutLimitPerS float64   `json:"put_limit_per_s" default:"3500" help:"PUTs, LISTs and deleted keys a second before 503 SlowDown; 0 is no limit."`
	GetLimitPerS float64   `json:"get_limit_per_s" default:"5500" help:"GETs and HEADs a second before 503 SlowDown; 0 is no limit."`
	// ConnectionBytesPerS limits the body of each request and response, unless it is 0. Its flag takes a size, and so
	// belongs to the command.
	ConnectionBytesPerS int64 `json:"connection_bytes_per_s,omitempty" kong:"-"`

	PutErrorRatio        float64   `json:"put_error_ratio" placeholder:"RATIO" help:"Ratio of PUT, LIST and DELETE that get 500 and are not applied."`
	GetErrorRatio        float64   `json:"get_error_ratio" placeholder:"RATIO" help:"Ratio of GET and HEAD that get 500."`
	PutHangRatio         float64   `json:"put_hang_ratio" placeholder:"RATIO" help:"Ratio of PUT, LIST and DELETE that are neither applied nor answered."`
	GetHangRatio         float64   `json:"get_hang_ratio" placeholder:"RATIO" help:"Ratio of GET and HEAD that are never answered."`
	PutLostResponseRatio float64   `json:"put_lost_response_ratio" placeholder:"RATIO" help:"Ratio of PUT, LIST and DELETE that are applied before the connection closes without a response."`
	PutConflictRatio     float64   `json:"put_conflict_ratio" placeholder:"RATIO" help:"Ratio of conditional PUTs that get 409 and are not applied."`
	PutLateRatio         float64   `json:"put_late_ratio" placeholder:"RATIO" help:"Ratio of PUTs that get 500 and are committed later."`
	PutLateDelayMs       []float64 `json:"put_late_delay_ms" default:"1000,10000" placeholder:"MIN,MAX" help:"Time from the response to the commit of a late PUT (default: ${default})."`
	GetTruncatedRatio    float64   `json:"get_truncated_ratio" placeholder:"RATIO" help:"Ratio of GETs whose connection closes after half of the body."`
	DeleteKeyErrorRatio  float64   `json:"delete_key_error_ratio" placeholder:"RATIO" help:"Ratio of the keys of a batch delete that fail."`
	ListPageLimit        int       `json:"list_page_limit" help:"Maximum entries in a LIST page; 0 is S3's 1,000."`
	FaultClients         []string  `json:"fault_clients" help:"Apply the ratios only to these access key IDs or SDK application IDs (node IDs)."`
}

// clone returns a copy that shares no memory with s.
func (s Settings) clone() Settings {
	s.PutLatencyMs = slices.Clone(s.PutLatencyMs)
	s.GetLatencyMs = slices.Clone(s.GetLatencyMs)
	s.PutLateDelayMs = slices.Clone(s.PutLateDelayMs)
	s.FaultClients = slices.Clone(s.FaultClients)
	return s
}

func (s Settings) validate() error {
	for name, bounds := range map[string][]float64{
		"put_latency_ms": s.PutLatencyMs, "get_latency_ms": s.GetLatencyMs, "put_late_delay_ms": s.PutLateDelayMs,
	} {
		isValid := bounds == nil ||
			len(bounds) == 2 && 0 <= bounds[0] && bounds[0] <= bounds[1] && bounds[1] <= maxDelayMs
		if !isValid {
			return fmt.Errorf("%s is %v, expected [min, max] with 0 <= min <= max <= %d", name, bounds, maxDelayMs)
		}
	}
	for _, setting := range []struct {
		name           string
		value, maximum float64
	}{
		{"put_limit_per_s", s.PutLimitPerS, maxLimitPerSecond},
		{"get_limit_per_s", s.GetLimitPerS, maxLimitPerSecond},
		{"connection_bytes_per_s", float64(s.ConnectionBytesPerS), maxConnectionBytesPerS},
		{"put_error_ratio", s.PutErrorRatio, 1},
		{"get_error_ratio", s.GetErrorRatio, 1},
		{"put_hang_ratio", s.PutHangRatio, 1},
		{"get_hang_ratio", s.GetHangRatio, 1},
		{"put_lost_response_ratio", s.PutLostResponseRatio, 1},
		{"put_conflict_ratio", s.PutConflictRatio, 1},
		{"put_late_ratio", s.PutLateRatio, 1},
		{"get_truncated_ratio", s.GetTruncatedRatio, 1},
		{"delete_key_error_ratio", s.DeleteKeyErrorRatio, 1},
		{"list_page_limit", float64(s.ListPageLimit), maxPageEntries},
	} {
		if isValid := 0 <= setting.value && setting.value <= setting.maximum; !isValid {
			return fmt.Errorf("%s is %v, expected 0 to %.0f", setting.name, setting.value, setting.maximum)
		}
	}
	return nil
}
