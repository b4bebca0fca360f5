package main

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
)

// foreignSequence stands for a reply that is not exactly what one write of the account stored.
const foreignSequence = -1

// entry is a write as a reply showed it. The zero entry is an account without writes.
type entry struct {
	Sequence int
	Revision record.Position
}

// step is one write, with all attempts under its request ID, and the read that followed it.
type step struct {
	Condition record.Position
	Attempts  []history.Attempt
	Read      history.Attempt
	Observed  entry
}

// accountHistory is the record of an account with one sequential client. Steps[i] has the sequence number i+1.
type accountHistory struct {
	Name  string
	Shard int
	Steps []step
	// Stored is the final export, in revision order. Emitted and Replayed are two passes over the change stream.
	Stored, Emitted, Replayed []entry
	IsReplayed                bool
	// EmittedLosses has the revision of each loss that the live pass showed for the account's shard.
	EmittedLosses []client.Revision
	// Restored is the export from a restored backup, and RestoredRevision that of a new write there.
	Restored         []entry
	RestoredRevision record.Position
}

// comparison is a result for which the documents allow only one value.
type comparison struct {
	Promise                   promise
	Subject, Actual, Expected string
}

// erasure is the deletion of an account. ErasedAt is zero if the cluster never reported its bytes as erased.
type erasure struct {
	Account             string
	Shard               int
	Revision            client.Revision
	DeletedAt, ErasedAt time.Time
}

// placement is a shard's status from the time that it was first sampled.
type placement struct {
	Time time.Time
	client.ShardStatus
}

// recording is what one process sent and received. It covers the shards of one partition of the change stream.
type recording struct {
	Start, End  time.Time
	ShardCount  int
	Accounts    []*accountHistory
	Cursor      string
	Placements  map[int][]placement
	Comparisons []comparison
	Erasures    []erasure
	LossReports []status.LossReport
	// BackupStart is zero unless a restored cluster was audited.
	BackupStart time.Time
}

func (r *recording) save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	return errors.Join(gob.NewEncoder(buffered).Encode(r), buffered.Flush(), file.Close())
}

func loadRecording(path string) (*recording, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var r recording
	if err := gob.NewDecoder(file).Decode(&r); err != nil {
		return nil, fmt.Errorf("decode the recording %s: %w", path, err)
	}
	return &r, nil
}
