package groups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/writechain"
)

const (
	// A waiting poll looks for freed partitions after each round of probes, which takes between these two times.
	minRoundDuration, maxRoundDuration = 100 * time.Millisecond, probeWait * 3 / 2
	// refreshInterval is how old the cursor of a partition without changes may get. A cursor that stood still would
	// expire, and each poll would pass the same omitted writes again.
	refreshInterval = 10 * time.Second
	// refreshTimeout bounds a poll's wait for such a cursor's write. Reads show the write once it has committed, but
	// in a brownout its acknowledgement takes seconds, and one poll can make several in sequence.
	refreshTimeout = time.Second
	// After maxSequentialDuration without a change, a poll probes all partitions at once even if its group is behind.
	// Each empty one can take refreshTimeout, so a pass over them in sequence could outlast the request.
	maxSequentialDuration = refreshTimeout
)

// Offer is a page that no consumer has leased yet.
type Offer struct {
	// Page has no Cursor if it has no Changes. Its HasMore and StalledShardCount then sum up all free partitions.
	Page      client.ChangePage
	partition *partition
}

// Reader is Cluster.ReadChanges within the caller's bounds on memory.
type Reader func(context.Context, client.ChangeOptions) (client.ChangePage, error)

// FindOffer returns the next page of a free partition, and waits for one until waitEnd. It creates the group from
// options if that does not exist. It takes no lease, so the caller may drop the result. With a RequestID, a group that
// is deleted meanwhile gives an empty page, and is left to the next poll.
func (g *Group) FindOffer(
	ctx context.Context, options client.ChangeOptions, waitEnd time.Time, readPage Reader,
) (Offer, error) {
	s := &search{Group: g, options: options, readPage: readPage}
	for chain, hasExisted := writechain.New(g.RequestID, g.account, creationStep), false; ; hasExisted = true {
		isBusy, err := g.readBusyFlags(ctx)
		if err == nil && len(isBusy) == 0 {
			// A request with an ID creates the group at most once, and the ID may not outlast a wait.
			if err = writechain.ErrApplied; !hasExisted || g.RequestID == (record.RequestID{}) {
				err = g.create(ctx, chain, options)
			}
			if err == nil {
				continue
			}
		}
		if errors.Is(err, writechain.ErrApplied) {
			return Offer{Page: client.ChangePage{HasMore: true}}, nil
		}
		if err != nil {
			return Offer{}, err
		}
		// A random order keeps concurrent polls apart, and starves no partition.
		s.freeIndexes = s.freeIndexes[:0]
		for _, index := range rand.Perm(len(isBusy)) {
			if !isBusy[index] {
				s.freeIndexes = append(s.freeIndexes, index)
			}
		}
		roundStart := time.Now()
		offer, err := s.run(ctx, time.Until(waitEnd))
		switch {
		case errors.Is(err, client.ErrNotFound):
			continue // The group was deleted meanwhile.
		case err != nil:
			return Offer{}, err
		case len(offer.Page.Changes) > 0:
			g.prober.maybeSweep(g, &offer.Page)
			return offer, nil
		}
		sleep(ctx, min(minRoundDuration-time.Since(roundStart), time.Until(waitEnd)))
		if s.summary != nil && !time.Now().Before(waitEnd) {
			return Offer{Page: *s.summary}, nil
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	<-ctx.Done()
}

// search is one poll's look for a page, in rounds.
type search struct {
	*Group
	options     client.ChangeOptions
	readPage    Reader
	freeIndexes []int
	// summary, unless nil, is the empty page of the last round that has ended before the poll's wait.
	summary *client.ChangePage
}

// run first tries the partitions that the prober selects. It then probes all for a single change.
func (s *search) run(ctx context.Context, wait time.Duration) (Offer, error) {
	if len(s.freeIndexes) == 0 {
		s.summary = &client.ChangePage{}
		_, err := s.readMatching(ctx, 0)
		return Offer{}, err
	}
	start := time.Now()
	for _, index := range s.prober.selectPartitions(s.name, s.freeIndexes) {
		offer, err := s.readWholePage(ctx, index)
		if len(offer.Page.Changes) > 0 || err != nil && !record.IsCorruption(err) {
			return offer, err
		}
		if time.Since(start) >= maxSequentialDuration {
			break
		}
	}
	s.prober.endBacklog(s.name)
	index, isFound, err := s.probeAll(ctx, wait)
	if !isFound {
		return Offer{}, err
	}
	// If another consumer has taken that change, other partitions may have more.
	s.summary = &client.ChangePage{HasMore: true}
	return s.readWholePage(ctx, index)
}

func (s *search) readWholePage(ctx context.Context, index int) (Offer, error) {
	p, err := s.readMatching(ctx, index)
	if err != nil {
		return Offer{}, err
	}
	start := time.Now()
	offer, err := s.readClaimedOffer(ctx, p, s.readPage, s.options.Limit)
	s.prober.recordRead(partitionKey{s.name, index}, offer.Page.HasMore && len(offer.Page.Changes) > 0,
		time.Since(start))
	return offer, err
}

// probeAll returns the first partition with a change, or updates the summary. A partition that fails holds up no other.
func (s *search) probeAll(ctx context.Context, wait time.Duration) (index int, isFound bool, firstErr error) {
	roundContext := ctx
	if wait > 0 {
		var cancel context.CancelFunc
		roundContext, cancel = context.WithTimeout(ctx, min(wait, maxRoundDuration))
		defer cancel()
	}
	results, summary := make(chan probeResult, len(s.freeIndexes)), &client.ChangePage{}
	isComplete, subscribedCount := true, 0
	for resultCount := 0; resultCount < len(s.freeIndexes); {
		if subscribedCount < len(s.freeIndexes) && len(results) == 0 && roundContext.Err() == nil {
			key := probeKey{partitionKey{s.name, s.freeIndexes[subscribedCount]}, wait > 0}
			s.prober.subscribe(roundContext, s.Group, key, results)
			subscribedCount++
			continue
		}
		select {
		case result := <-results:
			if result.hasChange {
				return result.index, true, nil
			}
			resultCount, isComplete = resultCount+1, isComplete && !result.isTimedOut
			if !result.isTimedOut {
				firstErr = cmp.Or(firstErr, result.err)
			}
			summary.HasMore = summary.HasMore || result.hasMore
			summary.StalledShardCount += result.stalledShardCount
		case <-roundContext.Done():
			if ctx.Err() != nil {
				return 0, false, cmp.Or[error](firstErr, record.Errorf(record.CodeUnavailable,
					"%d partitions of group %q have not answered: %v",
					len(s.freeIndexes)-resultCount, s.name, ctx.Err()))
			}
			if wait > maxRoundDuration {
				s.summary = nil
			}
			return 0, false, firstErr
		}
	}
	if s.summary = nil; isComplete {
		s.summary = summary
	}
	return 0, false, firstErr
}

// readMatching is readPartition for a poll, which must repeat the group's settings or leave them out.
func (s *search) readMatching(ctx context.Context, index int) (*partition, error) {
	p, err := s.readPartition(ctx, index)
	if err != nil {
		return nil, err
	}
	requested, err := s.options.GetFilter()
	if err != nil {
		return nil, err
	}
	stored := change.PeekCursor(p.Cursor)
	if count := s.options.PartitionCount; count != 0 && count != stored.PartitionCount {
		return nil, record.Errorf(record.CodeInvalidArgument, "group %q has the partition_count %d, not %d",
			s.name, stored.PartitionCount, count)
	}
	if err := s.checkSince(p, s.options.Since); err != nil {
		return nil, err
	}
	return p, stored.Filter.CheckRepeatedBy(requested, fmt.Sprintf("group %q", s.name))
}

// readOffer returns an empty page if another poll has leased p since the busy flags were read.
func (g *Group) readOffer(
	ctx context.Context, p *partition, read Reader, limit int, wait time.Duration,
) (Offer, error) {
	if p.NextCursor != "" {
		if mark, err := g.readRecord(ctx, stateCollection, formatBusyKey(p.index)); err != nil || len(mark.Rows) > 0 {
			return Offer{}, err
		}
	}
	page, err := read(ctx, client.ChangeOptions{Cursor: p.Cursor, Limit: limit, Wait: wait})
	if errors.Is(err, client.ErrCursorExpired) {
		err = g.explainExpiry(ctx, p, err)
	}
	if err != nil || len(page.Changes) > 0 {
		return Offer{page, p}, err
	}
	ageUs := change.PeekCursor(page.Cursor).IssuedUs - change.PeekCursor(p.Cursor).IssuedUs
	if page.HasMore || p.HasBacklog || ageUs >= refreshInterval.Microseconds() {
		p.Cursor, p.NextCursor, p.HasBacklog = page.Cursor, "", p.HasBacklog && page.HasMore
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		// The condition fails for a partition that has been leased since. After any failure, a later poll tries again.
		_, _ = g.write(ctx, p.newPut(), client.Operation{
			Collection: stateCollection, Key: formatBusyKey(p.index), Check: true, IfAbsent: true,
		})
	}
	return Offer{Page: client.ChangePage{HasMore: page.HasMore, StalledShardCount: page.StalledShardCount}}, nil
}
