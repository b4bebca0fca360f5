// Package consumergroup runs the members of a consumer group, and checks the pages and commits that they record.
package consumergroup

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// MinClusterVersion is the first that has groups.
const MinClusterVersion = 5

const (
	memberCount = 3
	// maxPartitionCount is low, so that members contend.
	maxPartitionCount = 4
	leaseDuration     = time.Second
	callTimeout       = 5 * time.Second
	// pollInterval keeps the members' requests a small part of the load.
	pollInterval = 100 * time.Millisecond
	// Of faultPeriod pages, a member abandons one, and commits one after its lease has ended.
	faultPeriod = 12
)

// Recording is what the members of one group received and committed.
type Recording struct {
	Name           string
	PartitionCount int
	// Shard holds the group's state.
	Shard        int
	Pages        []Page
	Acknowledged []Acknowledgement

	mutex sync.Mutex
}

// Write identifies an entry of a shard's log.
type Write struct {
	Shard    int
	Position record.Position
}

// Acknowledgement is a write that the group must deliver.
type Acknowledgement struct {
	Write
	Scheduled time.Time
}

// Page is a poll that returned changes, and its commit.
type Page struct {
	Partition            int
	Writes               []Write
	PollCall, PollReturn time.Time
	// CommitCall is zero if the member abandoned the page.
	CommitCall time.Time
	CommitCode record.Code
}

// AddAcknowledgement takes a write to an account that is never deleted. It is safe for concurrent use.
func (r *Recording) AddAcknowledgement(shard int, position record.Position, scheduled time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Acknowledged = append(r.Acknowledged, Acknowledgement{Write{shard, position}, scheduled})
}

// Start creates a group, and runs its members until stop. Each has its own client, and so a node of its own choice.
func Start(
	ctx context.Context, reporter *verdict.Reporter, connection client.Options, shardCount int,
) (_ *Recording, stop func(), _ error) {
	r := &Recording{Name: "check-" + cryptorand.Text()[:12], PartitionCount: min(maxPartitionCount, shardCount)}
	account := record.ReservedAccountPrefix + "group." + r.Name
	r.Shard = int(record.SelectShard(record.HashAccount([]byte(account)), shardCount))
	ctx, cancel := context.WithCancel(ctx)
	var members sync.WaitGroup
	stop = func() {
		cancel()
		members.Wait()
	}
	// A loss can undo the group's creation, and Since keeps its start from moving then.
	options := client.GroupOptions{Since: time.Now(), PartitionCount: r.PartitionCount, LeaseDuration: leaseDuration}
	for range memberCount {
		cluster, err := client.New(connection)
		if err != nil {
			stop()
			return nil, nil, err
		}
		members.Go(func() {
			defer cluster.Close()
			if err := r.runMember(ctx, cluster, options); err != nil {
				reporter.AddViolation(verdict.Safety, "consumer group: %v", err)
			}
		})
	}
	return r, stop, nil
}

// runMember returns the first error that no fault explains.
func (r *Recording) runMember(ctx context.Context, cluster *client.Client, options client.GroupOptions) error {
	for testcluster.SleepFor(ctx, rand.N(2*pollInterval)) {
		options.Limit = client.MaxChangeLimit >> rand.IntN(12)
		err := r.consumePage(ctx, cluster, options)
		if errors.Is(err, client.ErrCursorExpired) || errors.Is(err, client.ErrInvalidArgument) {
			return fmt.Errorf("a poll or commit of group %s failed: %w", r.Name, err)
		}
	}
	return nil
}

func (r *Recording) consumePage(ctx context.Context, cluster *client.Client, options client.GroupOptions) error {
	page := Page{PollCall: time.Now()}
	pollContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	polled, err := cluster.PollGroup(pollContext, r.Name, options)
	if len(polled.Changes) == 0 {
		return err
	}
	page.PollReturn, page.Writes = time.Now(), listWrites(polled.Changes)
	page.Partition = polled.Changes[0].Shard % r.PartitionCount
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.Pages = append(r.Pages, page)
	}()
	if fault := rand.IntN(faultPeriod); fault == 0 || fault == 1 && !testcluster.SleepFor(ctx, 2*leaseDuration) {
		return nil
	}
	commitContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	page.CommitCall = time.Now()
	if err = cluster.CommitGroup(commitContext, r.Name, polled.Lease); err != nil {
		page.CommitCode = record.ConvertError(err).Code
	}
	return err
}

func listWrites(changes []client.Change) (writes []Write) {
	for index := range changes {
		if change := &changes[index]; change.Kind != client.ChangeLoss {
			writes = append(writes, Write{change.Shard, workload.ParseRevision(change.Revision)})
		}
	}
	return writes
}

// ReadUncommitted returns the writes after the group's committed cursors. It leaves the group as it is, so that an
// audit can be repeated.
func (r *Recording) ReadUncommitted(ctx context.Context, cluster *client.Client) (writes []Write, _ error) {
	getContext, cancel := context.WithTimeout(ctx, testcluster.RecoveryTimeout)
	defer cancel()
	group, err := cluster.GetGroup(getContext, r.Name)
	if err != nil {
		return nil, err
	}
	for _, partition := range group.Partitions {
		options := client.ChangeOptions{Cursor: partition.Cursor, Limit: client.MaxChangeLimit}
		for page, err := range cluster.CatchUpChanges(ctx, options, testcluster.RecoveryTimeout) {
			if err != nil {
				return nil, err
			}
			writes = append(writes, listWrites(page.Changes)...)
		}
	}
	return writes, nil
}
