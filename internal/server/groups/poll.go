package groups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/writechain"
)

const (
	// A waiting poll looks for freed partitions after probeWait, or after busyRetryDelay while none is free.
	probeWait      = time.Second
	busyRetryDelay = 100 * time.Millisecond
	// refreshInterval is how old the cursor of a partition without changes may get. A cursor that stood still would
	// expire, and each poll would pass the same omitted writes again.
	refreshInterval = 10 * time.Second
	// refreshTimeout bounds a poll's wait for such a cursor's write. Reads show the write once it has committed, but
	// in a brownout its acknowledgement takes seconds, and one poll can make several in sequence.
	refreshTimeout = time.Second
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
	for chain, hasExisted := writechain.New(g.RequestID, creationStep), false; ; hasExisted = true {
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
		s := &search{Group: g, options: options, readPage: readPage}
		// A random order keeps concurrent polls apart, and starves no partition.
		for _, index := range rand.Perm(len(isBusy)) {
			if !isBusy[index] {
				s.freeIndexes = append(s.freeIndexes, index)
			}
		}
		offer, err := s.run(ctx, min(max(time.Until(waitEnd), 0), probeWait))
		if errors.Is(err, client.ErrNotFound) {
			continue // The group was deleted meanwhile.
		}
		if err != nil || len(offer.Page.Changes) > 0 || !time.Now().Before(waitEnd) {
			return offer, err
		}
	}
}

// Lease returns the name of a lease on the offer's page, or "" if another poll has come first.
func (g *Group) Lease(ctx context.Context, offer *Offer, duration time.Duration) (string, error) {
	leased := *offer.partition
	leased.NextCursor = offer.Page.Cursor
	revision, err := g.write(ctx, leased.newPut(), client.Operation{
		Collection: stateCollection, Key: formatKey(leased.index) + busySuffix, IfAbsent: true, ExpiresIn: duration,
	})
	switch {
	case errors.Is(err, client.ErrConditionFailed):
		return "", nil
	case errors.Is(err, client.ErrOutcomeUnknown):
		// A lease that no one has only delays its partition.
		return "", record.Errorf(record.CodeUnavailable, "lease partition %d: %v", leased.index, err)
	case err != nil:
		return "", err
	}
	return fmt.Sprint(leased.index, "-", revision), nil
}

// search is one look at the partitions that were free.
type search struct {
	*Group
	options     client.ChangeOptions
	readPage    Reader
	freeIndexes []int
}

// run first tries one partition, which suffices on a busy stream. It then probes all for a single change.
func (s *search) run(ctx context.Context, wait time.Duration) (Offer, error) {
	if len(s.freeIndexes) == 0 {
		_, err := s.readMatching(ctx, 0)
		if err == nil {
			time.Sleep(min(wait, busyRetryDelay))
		}
		return Offer{}, err
	}
	offer, err := s.readOffer(ctx, s.freeIndexes[0], s.readPage, s.options.Limit, 0)
	if len(offer.Page.Changes) > 0 || err != nil && !record.IsCorruption(err) {
		return offer, err
	}
	if offer, err = s.probeAll(ctx, wait); len(offer.Page.Changes) == 0 {
		return offer, err
	}
	offer, err = s.readOffer(ctx, offer.partition.index, s.readPage, s.options.Limit, 0)
	if len(offer.Page.Changes) == 0 {
		// Another consumer has committed that change, and other partitions may have more.
		return Offer{Page: client.ChangePage{HasMore: true}}, err
	}
	return offer, err
}

// probeAll returns the first offer with a change. A partition that fails holds up no other.
func (s *search) probeAll(ctx context.Context, wait time.Duration) (found Offer, firstErr error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, index := range s.freeIndexes {
		probes.Go(func() {
			offer, err := s.readOffer(ctx, index, s.cluster.ReadChanges, 1, wait)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case found.partition != nil:
			case len(offer.Page.Changes) > 0:
				found, firstErr = offer, nil
				cancel()
			default:
				firstErr = cmp.Or(firstErr, err)
				found.Page.HasMore = found.Page.HasMore || offer.Page.HasMore
				found.Page.StalledShardCount += offer.Page.StalledShardCount
			}
		})
	}
	probes.Wait()
	return found, firstErr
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
	return p, stored.Filter.CheckRepeatedBy(requested, fmt.Sprintf("group %q", s.name))
}

func (s *search) readOffer(ctx context.Context, index int, read Reader, limit int, wait time.Duration) (Offer, error) {
	p, err := s.readMatching(ctx, index)
	if err != nil {
		return Offer{}, err
	}
	page, err := read(ctx, client.ChangeOptions{Cursor: p.Cursor, Limit: limit, Wait: wait})
	if errors.Is(err, client.ErrCursorExpired) {
		err = record.Errorf(record.CodeCursorExpired, "group %q must be deleted and started again: %s",
			s.name, record.ConvertError(err).Message)
	}
	if err != nil || len(page.Changes) > 0 {
		return Offer{page, p}, err
	}
	ageUs := change.PeekCursor(page.Cursor).IssuedUs - change.PeekCursor(p.Cursor).IssuedUs
	if page.HasMore || ageUs >= refreshInterval.Microseconds() {
		p.Cursor, p.NextCursor = page.Cursor, ""
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		// The condition fails for a partition that has been leased since. After any failure, a later poll tries again.
		_, _ = s.write(ctx, p.newPut(), client.Operation{
			Collection: stateCollection, Key: formatKey(index) + busySuffix, Check: true, IfAbsent: true,
		})
	}
	return Offer{Page: client.ChangePage{HasMore: page.HasMore, StalledShardCount: page.StalledShardCount}}, nil
}
