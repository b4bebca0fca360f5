package nodereport

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// version2Members has the member names of each object in a report of cluster version 2. The key is the
// field of Report that holds the object, or "" for the report itself. The lists of a released version never
// change, so a field that is added to any of these types is sent only with the newest version.
var version2Members = map[string][]string{
	"": strings.Fields(`Join Replaces MapController Reachable Suspected SlowFrom SlowTo Redirected IsBucketStalled
		IsStopping IsStopped IsHandoffOverdue Drain DeclareDead AcknowledgedLosses Shards WarmShards RequestCounts Loads
		Figures Failures FailureCount ReadOnlyShards IsFlushOverdue IsFlushTooSlow PutLatency Recent`),
	"Join":               strings.Fields(`Incarnation ID Rack Feed Address Endpoint Version`),
	"AcknowledgedLosses": strings.Fields(`Shard Epoch`),
	"Shards": strings.Fields(`Shard Epoch DurableEpoch CheckpointEpoch IsRecovering WaitingFor Failure Cause IsQueued
		CanStart LossAfter Index HasLaggingFollower GapBytes ReadyLearners`),
	"Figures": strings.Fields(`unflushed_bytes unflushed_age_ms write_count read_count refused_count
		unknown_outcome_count failed_read_count commit_p50_ms commit_p99_ms bucket_write_count bucket_read_count
		stored_bytes hedge_count hedge_bytes append_bytes mark_count marked_follower_ms process_cpu_seconds`),
	"Failures": strings.Fields(`job shard object method message refuses_writes`),
	"Recent":   strings.Fields(`WriteCount ReadCount FailedWriteCount FailedReadCount BufferFullCount`),
}

// version3Members has the members that cluster version 3 added.
var version3Members = map[string][]string{
	"": strings.Fields(`Late GetLatency`),
	"Figures": strings.Fields(`read_p99_ms local_read_ratio owned_warmth successor_warmth cache_bytes
		cache_limit_bytes cache_needed_bytes cache_filling`),
	"Recent": strings.Fields(`ReadAttemptCount ColdReadCount`),
}

func hasMember(version clusterversion.Version, field, name string) bool {
	return slices.Contains(version2Members[field], name) ||
		version >= clusterversion.V3 && slices.Contains(version3Members[field], name)
}

// restrictToVersion returns an encoded report without the members that a released version lacks.
func restrictToVersion(encoded []byte, version clusterversion.Version) ([]byte, error) {
	output := bytes.NewBuffer(make([]byte, 0, len(encoded)+1))
	decoder, encoder := jsontext.NewDecoder(bytes.NewBuffer(encoded)), jsontext.NewEncoder(output)
	field := ""
	for {
		token, err := decoder.ReadToken()
		if errors.Is(err, io.EOF) {
			return bytes.TrimSuffix(output.Bytes(), []byte("\n")), nil
		}
		if err != nil {
			return nil, err
		}
		depth := decoder.StackDepth()
		container, tokenCount := decoder.StackIndex(depth)
		isKept := true
		switch isName := container == '{' && tokenCount%2 == 1; {
		case isName && depth == 1:
			field = token.String()
			isKept = hasMember(version, "", field)
		case isName:
			isKept = hasMember(version, field, token.String())
		}
		if isKept {
			err = encoder.WriteToken(token)
		} else {
			err = decoder.SkipValue()
		}
		if err != nil {
			return nil, err
		}
	}
}
