package sequential

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

const (
	logCollection      = "log"
	registerCollection = "registers"

	attemptTimeout = 2 * time.Second
	// shortTimeout produces unknown outcomes even without a fault.
	shortTimeout    = time.Millisecond
	maxAttemptCount = 4
	// repeatWindow is the number of recent writes from which one is sent again, possibly after a failover.
	repeatWindow = 40
)

// buildOperations adds a record to the account's log, whose export therefore lists all applied writes.
// The two registers show whether a read saw a whole batch.
func buildOperations(account string, sequence int) []client.Operation {
	value := fmt.Appendf(nil, "%d %s", sequence, account)
	operations := []client.Operation{
		{Collection: logCollection, Key: strconv.Itoa(sequence), Value: value},
		{Collection: registerCollection, Key: "a", Value: value},
		{Collection: registerCollection, Key: "b", Value: value},
	}
	if sequence%3 == 0 {
		operations[2].Value, operations[2].Delete = nil, true
	}
	return operations
}

func parseSequence(value []byte) int {
	digits, _, _ := bytes.Cut(value, []byte(" "))
	if sequence, err := strconv.Atoi(string(digits)); err == nil && sequence > 0 {
		return sequence
	}
	return foreignSequence
}

// parseRecords returns the write whose puts in collection are exactly records.
func parseRecords(account, collection string, records []client.Record) Entry {
	if len(records) == 0 {
		return Entry{}
	}
	found := Entry{parseSequence(records[0].Value), workload.ParseRevision(records[0].Revision)}
	puts := slices.DeleteFunc(buildOperations(account, found.Sequence), func(o client.Operation) bool {
		return o.Delete || o.Collection != collection
	})
	if !slices.EqualFunc(records, puts, func(r client.Record, put client.Operation) bool {
		return r.Key == put.Key && bytes.Equal(r.Value, put.Value) && r.Revision == records[0].Revision
	}) {
		found.Sequence = foreignSequence
	}
	return found
}

func ParseChange(change *client.Change) Entry {
	found := Entry{foreignSequence, workload.ParseRevision(change.Revision)}
	if len(change.Operations) == 0 {
		return found
	}
	sequence := parseSequence(change.Operations[0].Value)
	if slices.EqualFunc(change.Operations, buildOperations(change.Account, sequence), func(a, b client.Operation) bool {
		return a.Collection == b.Collection && a.Key == b.Key && a.Delete == b.Delete && bytes.Equal(a.Value, b.Value)
	}) {
		found.Sequence = sequence
	}
	return found
}

// accountClient is the only client of one account.
type accountClient struct {
	*Account
	routes  *workload.Routes
	timeout time.Duration
	// requestIDs has an element for each step.
	requestIDs []client.RequestID
	// latest is the highest revision that a reply has shown, and previous the one before it.
	latest, previous record.Position
}

func (c *accountClient) drawRoute() workload.Route {
	name := workload.RouteGo
	switch rand.IntN(8) {
	case 0:
		name = workload.RouteHTTP
	case 1, 2:
		name = workload.RouteBridge
	}
	return c.routes.Get(name, c.timeout)
}

func (c *accountClient) runSteps(ctx context.Context, interval time.Duration) {
	for delay := rand.N(interval); testcluster.SleepFor(ctx, delay); delay = interval {
		var condition record.Position
		switch rand.IntN(16) {
		case 0:
			condition = c.previous
		case 1, 2, 3:
			condition = c.latest
		}
		c.Steps, c.requestIDs = append(c.Steps, Step{Condition: condition}), append(c.requestIDs, client.NewRequestID())
		index := len(c.Steps) - 1
		for range maxAttemptCount {
			if c.sendWrite(ctx, index) != record.CodeOutcomeUnknown || rand.IntN(4) == 0 {
				break
			}
		}
		if earlier := index - 1 - rand.IntN(repeatWindow); earlier >= 0 && rand.IntN(10) == 0 &&
			slices.ContainsFunc(c.Steps[earlier].Attempts, isDefinite) {
			c.sendWrite(ctx, earlier)
		}
		c.sendRead(ctx, &c.Steps[index])
	}
}

func isDefinite(attempt history.Attempt) bool {
	return attempt.Code == record.CodeOK || attempt.Code == record.CodeConditionFailed
}

func (c *accountClient) sendWrite(ctx context.Context, index int) record.Code {
	s, route := &c.Steps[index], c.drawRoute()
	write := client.Write{Account: c.Name, ID: c.requestIDs[index], Operations: buildOperations(c.Name, index+1)}
	if !s.Condition.IsZero() {
		write.IfAccountRevision = client.Revision(s.Condition.String())
	}
	if rand.IntN(16) == 0 {
		route.Timeout = shortTimeout
	}
	attempt := route.RecordAttempt(ctx, func(ctx context.Context) (client.Revision, error) {
		return route.Store.Write(ctx, write)
	})
	s.Attempts = append(s.Attempts, attempt)
	c.observeRevision(attempt.Revision)
	return attempt.Code
}

func (c *accountClient) sendRead(ctx context.Context, s *Step) {
	route := c.drawRoute()
	s.Read = route.RecordAttempt(ctx, func(ctx context.Context) (client.Revision, error) {
		page, err := route.Store.List(ctx, c.Name, registerCollection, client.ListOptions{})
		s.Observed = parseRecords(c.Name, registerCollection, page.Records)
		return "", err
	})
	c.observeRevision(s.Observed.Revision)
}

func (c *accountClient) observeRevision(revision record.Position) {
	if revision.IsAfter(c.latest) {
		c.latest, c.previous = revision, c.latest
	}
}
