package storagesteps

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/client"
)

const (
	deletingAccount = "did:web:deleting.example"
	// keptRecordCount records stay at each end of the collection, so a list of ten passes every tombstone.
	keptRecordCount = 5
)

// writeRange puts or deletes the records [start, end) of deletingAccount.
func (r *runner) writeRange(ctx context.Context, start, end int, isDelete bool) error {
	const batchSize = 1000
	for ; start < end; start += batchSize {
		write := client.Write{Account: deletingAccount}
		for index := start; index < min(start+batchSize, end); index++ {
			operation := client.Operation{Collection: collection, Key: getKey(index), Delete: isDelete}
			if !isDelete {
				operation.Value = r.getValue(deletingAccount, operation.Key)
			}
			write.Operations = append(write.Operations, operation)
		}
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		_, err := r.Client.Write(ctx, write)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) fillCollection(ctx context.Context) error {
	return r.writeRange(ctx, 0, r.DeletedRecords+2*keptRecordCount, false)
}

func (r *runner) deleteCollection(ctx context.Context) error {
	return r.writeRange(ctx, keptRecordCount, r.DeletedRecords+keptRecordCount, true)
}

// measureCollectionLists lists ten records 200 times a second, in alternating directions, and times
// writes to other accounts meanwhile.
func (r *runner) measureCollectionLists(ctx context.Context) error {
	const rate, listTimeout = 200, 5 * time.Second
	var failureCount atomic.Int64
	count := int(r.Duration.Seconds() * rate)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return r.reportCalls(ctx, "lists", count, rate, func(ctx context.Context, index int) error {
			ctx, cancel := context.WithTimeout(ctx, listTimeout)
			defer cancel()
			page, err := r.Client.List(ctx, deletingAccount, collection,
				client.ListOptions{Limit: 2 * keptRecordCount, Reverse: index%2 == 1, End: drawEnd()})
			if errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
				failureCount.Add(1)
				return nil
			}
			if err == nil && len(page.Records) != 2*keptRecordCount {
				err = fmt.Errorf("the page has %d records, expected %d", len(page.Records), 2*keptRecordCount)
			}
			for _, stored := range page.Records {
				err = errors.Join(err, r.checkValue(deletingAccount, stored))
			}
			return err
		})
	})
	group.Go(func() error {
		return r.reportCalls(ctx, "writes to other accounts", count, rate, func(ctx context.Context, index int) error {
			return r.writeProbe(ctx, "did:web:other"+strconv.Itoa(index))
		})
	})
	err := group.Wait()
	r.LogEvent("%d lists failed or took over %v", failureCount.Load(), listTimeout)
	return err
}
