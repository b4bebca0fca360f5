//go:build linux

package limits

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

// request is valid in every state of the data, so it can be repeated at any time.
type request struct {
	description string
	send        func(context.Context, *caller) error
}

// generator draws the requests of one seed.
type generator struct {
	*schema
	random     *rand.Rand
	shardCount int
	// startTime is within the cluster's history.
	startTime time.Time
	// favorsBursts makes half of the requests bursts of reads, which fill the workers' batches and their replies.
	favorsBursts bool
}

func (g *generator) drawRequest() request {
	account, c := choose(g.random, g.accounts...), choose(g.random, g.collections...)
	draw := choose(g.random,
		g.drawWrite, g.drawWrite, g.drawWrite, g.drawWrite, g.drawWrite, g.drawWrite, g.drawWrite, g.drawWrite,
		g.drawList, g.drawReadMany, g.drawReadAtomic, g.drawReadBurst, g.drawReadBurst,
		g.drawChanges, g.drawGroupPoll, g.drawAccountRequest)
	if g.favorsBursts && g.random.IntN(2) == 0 {
		draw = g.drawReadBurst
	}
	r := draw(account, c)
	r.description += fmt.Sprintf(" [account %.6s of %d bytes, collection of %d, keys of %d, values of %d]",
		account, len(account), len(c.name), c.keyBytes, c.valueBytes)
	return r
}

func (g *generator) drawWrite(account string, c *collection) request {
	count := drawCount(g.random, min(record.MaxOperationCount, c.keyCount,
		record.MaxWriteValueBytes/max(c.valueBytes, 1), record.MaxWriteBytes/(len(c.name)+c.keyBytes+c.valueBytes)))
	first := g.random.IntN(c.keyCount)
	kind := choose(g.random, "puts", "puts", "puts", "puts", "puts", "deletes", "checks")
	expiresIn := choose(g.random, 0, 0, 0, time.Millisecond, 3*time.Second, record.MaxExpiresIn)
	switch {
	case c.isCounter:
		const addBytes = 24
		kind = "adds"
		count = min(count, record.MaxWriteBytes/(len(c.name)+c.keyBytes+addBytes))
	case c.isLog:
		kind = "appends"
		count = min(count, record.MaxWriteBytes/(len(c.name)+record.MaxKeyBytes))
	}
	// The operations are built for each attempt, since a run keeps all of its failed requests.
	buildWrite := func() client.Write {
		write := client.Write{Account: account, Operations: make([]client.Operation, count)}
		for index := range write.Operations {
			o := client.Operation{Collection: c.name, Key: g.formatKey(c, first+index)}
			switch kind {
			case "puts":
				o.Value, o.ExpiresIn = g.getValue(account, c, o.Key), expiresIn
			case "deletes":
				o.Delete = true
			case "checks": // These keys are never written, and lie between those that are.
				o.Key, o.Check, o.IfAbsent = o.Key[:len(o.Key)-1]+"!", true, true
			case "adds":
				o.Add, o.ExpiresIn = &client.Addition{Delta: 1 << 40}, expiresIn
			case "appends":
				o.Key, o.Append, o.ExpiresIn = o.Key[:min(len(o.Key), record.MaxKeyPrefixBytes)], true, expiresIn
			}
			write.Operations[index] = o
		}
		return write
	}
	description := fmt.Sprintf("a write of %d %s that expire in %v", count, kind, expiresIn)
	if g.random.IntN(4) == 0 {
		return request{description + " over HTTP", func(ctx context.Context, caller *caller) error {
			return caller.sendHTTP(ctx, formatAccountPath(account)+"/writes", nil, formatWriteBody(buildWrite()))
		}}
	}
	return request{description, func(ctx context.Context, caller *caller) error {
		_, err := caller.Apply(ctx, buildWrite())
		return err
	}}
}

func (g *generator) drawList(account string, c *collection) request {
	options := client.ListOptions{Limit: drawCount(g.random, record.MaxPageLimit), Reverse: g.random.IntN(2) == 0}
	description := fmt.Sprintf("a list of %d", options.Limit)
	if g.random.IntN(2) == 0 {
		query := url.Values{"limit": {fmt.Sprint(options.Limit)}, "reverse": {fmt.Sprint(options.Reverse)}}
		return request{description + " over HTTP", func(ctx context.Context, caller *caller) error {
			return caller.sendHTTP(ctx, formatAccountPath(account)+"/records/"+c.name, query, nil)
		}}
	}
	return request{description, func(ctx context.Context, caller *caller) error {
		page, err := caller.List(ctx, account, c.name, options)
		read := client.Read{Account: account, Collection: c.name}
		return g.checkResult(&read, &client.ReadResult{Page: page, Err: err})
	}}
}

// drawReads returns gets or lists, of which no two are equal unless the collection has fewer keys. Their results
// have at most maxBytes, if that admits one record.
func (g *generator) drawReads(account string, c *collection, maxCount, maxBytes int) (_ []client.Read, kind string) {
	const recordOverheadBytes = 64
	maxRecordCount := max(maxBytes/(len(c.name)+record.MaxKeyBytes+c.valueBytes+recordOverheadBytes), 1)
	pageLimit := min(choose(g.random, 0, 0, 1, 2, 30, record.MaxPageLimit), maxRecordCount)
	reads := make([]client.Read, drawCount(g.random, min(maxCount, maxRecordCount/max(pageLimit, 1))))
	for index := range reads {
		reads[index] = client.Read{Account: account, Collection: c.name}
		if key := g.formatKey(c, g.random.IntN(c.keyCount)); pageLimit == 0 {
			reads[index].Key = key
		} else {
			reads[index].ListOptions = client.ListOptions{Limit: pageLimit, Start: key, End: fmt.Sprint("z", index)}
		}
	}
	if pageLimit == 0 {
		return reads, fmt.Sprintf("%d gets", len(reads))
	}
	return reads, fmt.Sprintf("%d lists of %d", len(reads), pageLimit)
}

func (g *generator) drawReadMany(account string, c *collection) request {
	reads, kind := g.drawReads(account, c, record.MaxAtomicReadCount, 32<<20)
	if g.random.IntN(2) == 0 {
		return request{kind + " over HTTP", func(ctx context.Context, caller *caller) error {
			return caller.sendHTTP(ctx, "/v1/reads", nil, formatReadsBody(reads))
		}}
	}
	return request{kind + " in one call", func(ctx context.Context, caller *caller) error {
		return g.checkResults(reads, caller.ReadMany(ctx, reads))
	}}
}

func (g *generator) drawReadAtomic(account string, c *collection) request {
	reads, kind := g.drawReads(account, c, record.MaxAtomicReadCount, record.MaxAtomicPageBytes)
	return request{kind + " at one revision", func(ctx context.Context, caller *caller) error {
		return g.checkResults(reads, caller.ReadAtomic(ctx, reads))
	}}
}

// drawReadBurst sends all reads at once, so that the owner batches them for its workers.
func (g *generator) drawReadBurst(account string, c *collection) request {
	reads, kind := g.drawReads(account, c, 4000, 64<<20)
	return request{kind + " at once", func(ctx context.Context, caller *caller) error {
		var pending sync.WaitGroup
		deadline, _ := ctx.Deadline()
		errs := make([]error, len(reads))
		pending.Add(len(reads))
		for index, read := range reads {
			finish := func(result client.ReadResult) {
				errs[index] = g.checkResult(&read, &result)
				pending.Done()
			}
			if read.Key != "" {
				caller.GetAsync(account, c.name, read.Key, deadline, func(r client.Record, err error) {
					finish(client.ReadResult{Record: r, Err: err})
				})
			} else {
				caller.ListAsync(account, c.name, read.ListOptions, deadline, func(page client.Page, err error) {
					finish(client.ReadResult{Page: page, Err: err})
				})
			}
		}
		pending.Wait()
		return selectWorstError(errs)
	}}
}

func (g *generator) checkResults(reads []client.Read, results []client.ReadResult) error {
	errs := make([]error, len(reads))
	for index := range reads {
		errs[index] = g.checkResult(&reads[index], &results[index])
	}
	return selectWorstError(errs)
}

func (g *generator) checkResult(read *client.Read, result *client.ReadResult) error {
	if result.Err != nil {
		return ignoreNotFound(result.Err)
	}
	if read.Key != "" {
		return g.checkValue(read.Account, read.Collection, read.Key, result.Record.Value)
	}
	for _, r := range result.Page.Records {
		if err := g.checkValue(read.Account, read.Collection, r.Key, r.Value); err != nil {
			return err
		}
	}
	return nil
}

func (g *generator) drawChanges(_ string, c *collection) request {
	const pageCount = 4
	options := client.ChangeOptions{
		Since: g.startTime, Limit: drawCount(g.random, client.MaxChangeLimit),
		PartitionCount: drawCount(g.random, g.shardCount),
	}
	options.Partition = g.random.IntN(options.PartitionCount)
	if g.random.IntN(2) == 0 {
		options.Collections = []string{c.name}
		for index := range change.MaxFilterCollectionCount - 1 {
			options.Collections = append(options.Collections, g.formatName(index, record.MaxCollectionBytes, true))
		}
	}
	description := fmt.Sprintf("pages of %d changes in %d collections, of one in %d partitions",
		options.Limit, len(options.Collections), options.PartitionCount)
	return request{description, func(ctx context.Context, caller *caller) error {
		options := options
		for range pageCount {
			page, err := caller.ReadChanges(ctx, options)
			if err != nil {
				return err
			}
			if err := g.checkChanges(page.Changes); err != nil {
				return err
			}
			options.Since, options.Cursor = time.Time{}, page.Cursor
		}
		return nil
	}}
}

func (g *generator) drawGroupPoll(string, *collection) request {
	const maxPartitionCount = 256
	options := client.GroupOptions{
		Since: g.startTime, Limit: drawCount(g.random, client.MaxChangeLimit), LeaseDuration: time.Hour,
		PartitionCount: min(choose(g.random, 1, 16, maxPartitionCount), g.shardCount),
	}
	group := fmt.Sprint("group-", options.PartitionCount, "-", g.random.IntN(4))
	return request{"a poll and a commit of " + group, func(ctx context.Context, caller *caller) error {
		page, err := caller.PollGroup(ctx, group, options)
		if err != nil {
			return err
		}
		return selectWorstError([]error{g.checkChanges(page.Changes), caller.CommitGroup(ctx, group, page.Lease)})
	}}
}

func (g *generator) checkChanges(changes []client.Change) error {
	for _, c := range changes {
		for _, o := range c.Operations {
			if err := g.checkValue(c.Account, o.Collection, o.Key, o.Value); err != nil && !o.Delete {
				return err
			}
		}
	}
	return nil
}

// drawAccountRequest returns a request that concerns whole accounts.
func (g *generator) drawAccountRequest(account string, _ *collection) request {
	export := func(getTime func() time.Time) func(context.Context, *caller) error {
		return func(ctx context.Context, caller *caller) error {
			snapshot, err := caller.OpenSnapshot(ctx, account, getTime())
			if err != nil {
				return ignoreNotFound(err)
			}
			defer snapshot.Close()
			for r, err := range snapshot.Records(ctx) {
				if err == nil {
					err = g.checkValue(account, r.Collection, r.Key, r.Value)
				}
				if err != nil {
					return ignoreNotFound(err)
				}
			}
			return nil
		}
	}
	getPastTime := func() time.Time { return g.startTime.Add(time.Since(g.startTime) / 2) }
	fetch := func(path string, query url.Values) func(context.Context, *caller) error {
		return func(ctx context.Context, caller *caller) error {
			return ignoreNotFound(caller.sendHTTP(ctx, path, query, nil))
		}
	}
	return choose(g.random,
		request{"an export", export(func() time.Time { return time.Time{} })},
		request{"an export of a past time", export(getPastTime)},
		request{"an export over HTTP", fetch(formatAccountPath(account)+"/export", nil)},
		request{"a list of collections over HTTP", fetch(formatAccountPath(account)+"/collections", nil)},
		request{"a list of accounts over HTTP", fetch("/v1/accounts", url.Values{"limit": {"1000"}})},
		request{"a dry run of a rollback", func(ctx context.Context, caller *caller) error {
			_, err := caller.RollBackAccount(ctx, account, client.RollbackOptions{At: getPastTime(), DryRun: true})
			return ignoreNotFound(err)
		}})
}

func ignoreNotFound(err error) error {
	if errors.Is(err, client.ErrNotFound) {
		return nil
	}
	return err
}

// isTransient reports whether an overload or a failover explains err.
func isTransient(err error) bool {
	return errors.Is(err, client.ErrBufferFull) || errors.Is(err, client.ErrUnavailable) ||
		errors.Is(err, client.ErrOutcomeUnknown)
}

// selectWorstError prefers an error that is not transient.
func selectWorstError(errs []error) (worst error) {
	for _, err := range errs {
		if err != nil && (worst == nil || !isTransient(err)) {
			worst = err
		}
	}
	return worst
}
