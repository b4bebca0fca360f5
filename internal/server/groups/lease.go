package groups

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/writechain"
)

const (
	// leaseCheckInterval separates the reads that look for the outcome of a lease's write.
	leaseCheckInterval = 100 * time.Millisecond
	// releaseTimeout outlasts a failover.
	releaseTimeout = 30 * time.Second
)

func formatBusyKey(index int) string { return formatKey(index) + busySuffix }

func newBusyDelete(index int) client.Operation {
	return client.Operation{Collection: stateCollection, Key: formatBusyKey(index), Delete: true}
}

// getLeaseTag tells leases of groups in different shards apart, which can have equal revisions.
func (g *Group) getLeaseTag() string { return fmt.Sprintf("%016x", xxhash.Sum64String(g.name)) }

// leaseAttempt is one poll's claim to an offer. Its write may be sent any number of times, and applies at most once.
type leaseAttempt struct {
	*Group
	leased partition
	// mark has a random value, by which a read recognizes it.
	mark client.Operation
	// isAmbiguous is set once a write may have applied, so that a rejection no longer shows another poll.
	isAmbiguous bool
}

// Lease returns the name of a lease on the offer's page, or "" if another poll has come first. After an error it frees
// the partition in the background, since the lease may have been taken.
func (g *Group) Lease(ctx context.Context, offer *Offer, duration time.Duration) (string, error) {
	leased := *offer.partition
	leased.NextCursor = offer.Page.Cursor
	leased.HasBacklog = offer.Page.HasMore && g.ClusterVersion >= clusterversion.V6
	attempt := &leaseAttempt{Group: g, leased: leased, mark: client.Operation{
		Collection: stateCollection, Key: formatBusyKey(leased.index), Value: []byte(rand.Text()), IfAbsent: true,
		ExpiresIn: duration,
	}}
	revision, err := attempt.acquire(ctx)
	if errors.Is(err, client.ErrOutcomeUnknown) {
		go attempt.release(context.WithoutCancel(ctx))
		err = record.Errorf(record.CodeUnavailable, "lease partition %d: %v", leased.index, err)
	}
	switch {
	case revision == "":
		return "", err
	case g.ClusterVersion >= clusterversion.V6:
		return fmt.Sprint(leased.index, "-", revision, "-", g.getLeaseTag()), nil
	}
	return fmt.Sprint(leased.index, "-", revision), nil
}

// acquire returns the lease's revision, or "". It does not wait for an acknowledgement that a brownout holds while the
// lease is already running. A lease need not be durable: its revision is never reused, so a loss only fails its commit.
func (a *leaseAttempt) acquire(ctx context.Context) (client.Revision, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type writeResult struct {
		revision client.Revision
		err      error
	}
	results, checks := make(chan writeResult, 1), time.Tick(leaseCheckInterval)
	for isSending := false; ctx.Err() == nil; {
		if !isSending {
			isSending = true
			go func() {
				revision, err := a.write(ctx, a.leased.newPut(), a.mark)
				results <- writeResult{revision, err}
			}()
		}
		isRejected := false
		select {
		case result := <-results:
			isRejected = errors.Is(result.err, client.ErrConditionFailed)
			isSending, a.isAmbiguous = false, a.isAmbiguous || errors.Is(result.err, client.ErrOutcomeUnknown)
			if isRejected && !a.isAmbiguous {
				return "", nil
			} else if result.err == nil || !a.isAmbiguous {
				return result.revision, result.err
			}
		case <-checks:
		}
		if ctx.Err() != nil {
			break
		}
		if revision, isSettled, err := a.readOutcome(ctx); err == nil && (isSettled || isRejected) {
			return revision, nil
		}
		if !isSending {
			sleep(ctx, leaseCheckInterval)
		}
	}
	a.isAmbiguous = true
	return "", record.Errorf(record.CodeOutcomeUnknown, "the owner of the group has not answered: %v", ctx.Err())
}

// readOutcome is settled once the partition's record has changed, which fails any further write of the attempt.
func (a *leaseAttempt) readOutcome(ctx context.Context) (_ client.Revision, isSettled bool, _ error) {
	page, err := a.readRecord(ctx, stateCollection, formatKey(a.leased.index))
	if err != nil || len(page.Rows) > 0 && getFirstRevision(&page) == a.leased.revision {
		return "", false, err
	}
	page, err = a.readRecord(ctx, stateCollection, a.mark.Key)
	if err != nil || len(page.Rows) == 0 || !bytes.Equal(page.Rows[0].Value, a.mark.Value) {
		return "", true, err
	}
	return getFirstRevision(&page), true, nil
}

// release first settles the attempt, so that none of its writes applies afterwards.
func (a *leaseAttempt) release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	if revision, _ := a.acquire(ctx); revision != "" {
		operation := newBusyDelete(a.leased.index)
		operation.IfRevision = revision
		_, _ = a.write(ctx, operation) // After a failure, the mark expires by itself.
	}
}

func (g *Group) parseLease(lease string) (index int, _ client.Revision, _ error) {
	indexText, rest, _ := strings.Cut(lease, "-")
	revision, tag, hasTag := strings.Cut(rest, "-")
	parsedIndex, err := strconv.ParseUint(indexText, 10, 8)
	if _, revisionErr := record.ParseRevision(revision); err != nil || revisionErr != nil ||
		hasTag && tag != g.getLeaseTag() {
		return 0, "", record.Errorf(record.CodeInvalidArgument,
			"lease is %.80q, expected one from a poll of group %q", lease, g.name)
	}
	return int(parsedIndex), client.Revision(revision), nil
}

// Commit counts the page of lease as consumed. It gives ErrConditionFailed once another poll has taken that page.
// A repeat succeeds until the partition's next commit.
func (g *Group) Commit(ctx context.Context, lease string) error {
	index, revision, err := g.parseLease(lease)
	if err != nil {
		return err
	}
	for chain := writechain.New(g.RequestID, g.account, "commit "+lease); ; {
		p, err := g.readPartition(ctx, index)
		switch {
		case err != nil && !errors.Is(err, client.ErrNotFound):
			return err
		case err == nil && p.CommittedLease == revision:
			return nil
		case err != nil || p.revision != revision || p.NextCursor == "":
			// A later commit may have replaced the evidence of another attempt's success.
			if err := g.endChain(ctx, chain); err != nil {
				return ignoreApplied(err)
			}
			if err != nil {
				return record.Errorf(record.CodeConditionFailed,
					"group %q does not exist, or has no partition %d for the lease", g.name, index)
			}
			return record.Errorf(record.CodeConditionFailed,
				"the lease has ended, and group %q gives its changes to another poll", g.name)
		}
		p.Cursor, p.NextCursor, p.CommittedLease = p.NextCursor, "", p.revision
		err = g.writeOnce(ctx, chain, p.newPut(), newBusyDelete(p.index))
		// Another attempt of this commit may have come between, and applied it or given it up.
		if !errors.Is(err, client.ErrConditionFailed) && !errors.Is(err, writechain.ErrApplied) {
			return err
		}
	}
}
