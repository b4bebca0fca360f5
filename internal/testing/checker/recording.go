package checker

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/aged"
	"github.com/wuhollow/qshard/internal/testing/checker/computed"
	"github.com/wuhollow/qshard/internal/testing/checker/consumergroup"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/checker/sequential"
	"github.com/wuhollow/qshard/internal/testing/dataset"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const recordingHeader = "qshard-check recording 2\n"

// Recording is everything that the clients of one process sent and received.
type Recording struct {
	ShardCount int
	Part       dataset.Part
	Routes     []string
	// Result has what was reported under load.
	Result verdict.Result

	Accounts   []*history.Account
	Sequential *sequential.Recording
	Computed   []*computed.Account
	// Changes is nil if the change stream was not followed.
	Changes *changeMonitor
	// Group is nil if no consumer group ran.
	Group *consumergroup.Recording

	// Ledger or AgedWrites has the background's writes. Mismatches are the wrong answers that it got.
	Ledger     bench.Ledger
	AgedWrites aged.Writes
	Mismatches []bench.Mismatch
	Outages    []shardInterval
	// ReadOutages has the read probes that took minKeptOutage or longer.
	ReadOutages []readOutage

	Placements placementLog
	// EarlierReports existed at the start, and LossReports were made until the end.
	EarlierReports, LossReports []status.LossReport
}

// addLossReports returns LossReports with those of current that are new. The status may drop old ones.
func (r *Recording) addLossReports(current []status.LossReport) []status.LossReport {
	return mergeLossReports(slices.Concat(r.EarlierReports, r.LossReports), current)[len(r.EarlierReports):]
}

// mergeLossReports appends the reports of current that known lacks.
func mergeLossReports(known, current []status.LossReport) []status.LossReport {
	isKnown := map[[2]int]bool{}
	for _, report := range known {
		isKnown[[2]int{report.Shard, int(report.Epoch)}] = true
	}
	for _, report := range current {
		if !isKnown[[2]int{report.Shard, int(report.Epoch)}] {
			known = append(known, report)
		}
	}
	return known
}

func (r *Recording) encode(w io.Writer) error {
	buffered := bufio.NewWriter(w)
	_, err := buffered.WriteString(recordingHeader)
	return errors.Join(err, gob.NewEncoder(buffered).Encode(r), buffered.Flush())
}

func decodeRecording(reader io.Reader) (*Recording, error) {
	header := make([]byte, len(recordingHeader))
	if _, err := io.ReadFull(reader, header); err != nil || string(header) != recordingHeader {
		return nil, fmt.Errorf("the file does not begin with %q", recordingHeader)
	}
	var r Recording
	if err := gob.NewDecoder(reader).Decode(&r); err != nil {
		return nil, err
	}
	if err := r.Part.CheckShards(r.ShardCount); err != nil {
		return nil, err
	}
	if r.Sequential == nil || r.Changes != nil && len(r.Changes.Live) != r.ShardCount {
		return nil, errors.New("the recording is incomplete")
	}
	for _, account := range r.Accounts {
		if err := account.Validate(); err != nil {
			return nil, err
		}
	}
	return &r, nil
}

func loadRecording(path string) (*Recording, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return decodeRecording(file)
}
