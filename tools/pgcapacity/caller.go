package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	maxBatchSize  = 256
	maxQueueSize  = 1 << 16
	binaryFormat  = 1
	revisionEpoch = 1
	// afterAllKeys is above each key of the data set.
	afterAllKeys = "~"
	filter       = " FROM records WHERE account = $1 AND collection = $2 AND "
)

// statements are prepared under their names. Each returns a revision first.
var statements = map[string]string{
	"create": "INSERT INTO records VALUES (nextval('revisions'), $1, $2, $3, $4) " +
		"ON CONFLICT DO NOTHING RETURNING revision",
	"delete": "DELETE" + filter + "key = $3 AND revision = $4 RETURNING nextval('revisions')",
	"get":    "SELECT revision, key, value" + filter + "key = $3",
	"list":   "SELECT revision, key, value" + filter + "key < $3 ORDER BY key DESC LIMIT $4",
}

// caller implements aged.Caller for the social mix. Each connection pipelines all that is queued, as one transaction.
// So many writes share a commit, which flatters PostgreSQL: an application would commit each by itself.
type caller struct {
	reads, writes chan *call
	disconnect    context.CancelFunc
	connections   sync.WaitGroup
}

type call struct {
	statement  string
	parameters [][]byte
	records    []client.Record
	done       chan error
}

func newCaller() *caller {
	return &caller{reads: make(chan *call, maxQueueSize), writes: make(chan *call, maxQueueSize), disconnect: func() {}}
}

// connect replaces the connections. It requires that no call is pending.
func (c *caller) connect(ctx context.Context, port, connectionCount int) error {
	_ = c.Close()
	// Pending calls must complete after an interrupt.
	ctx, c.disconnect = context.WithCancel(context.WithoutCancel(ctx))
	for range connectionCount {
		for _, queue := range []chan *call{c.reads, c.writes} {
			connection, err := pgconn.Connect(ctx, formatAddress(port))
			for name, text := range statements {
				if err == nil {
					_, err = connection.Prepare(ctx, name, text, nil)
				}
			}
			if err != nil {
				return err
			}
			c.connections.Go(func() { serveQueue(ctx, connection, queue) })
		}
	}
	return nil
}

func (c *caller) Close() error {
	c.disconnect()
	c.connections.Wait()
	return nil
}

func serveQueue(ctx context.Context, connection *pgconn.PgConn, queue chan *call) {
	defer connection.Close(context.WithoutCancel(ctx))
	for {
		select {
		case first := <-queue:
			executeBatch(connection, takeBatch(first, queue))
		case <-ctx.Done():
			return
		}
	}
}

func takeBatch(first *call, queue chan *call) []*call {
	calls := []*call{first}
	for len(calls) < maxBatchSize {
		select {
		case next := <-queue:
			calls = append(calls, next)
		default:
			return calls
		}
	}
	return calls
}

// executeBatch completes a read as soon as it has its rows, and a write after the commit.
func executeBatch(connection *pgconn.PgConn, calls []*call) {
	var batch pgconn.Batch
	formats := []int16{binaryFormat}
	for _, k := range calls {
		batch.ExecPrepared(k.statement, k.parameters, formats, formats)
	}
	results := connection.ExecBatch(context.Background(), &batch)
	isRead := calls[0].statement == "get" || calls[0].statement == "list"
	completedCount := 0
	for index := 0; results.NextResult(); index++ {
		if err := calls[index].readRows(results.ResultReader()); err == nil && isRead {
			calls[index].done <- nil
			completedCount++
		}
	}
	err := results.Close()
	for _, k := range calls[completedCount:] {
		k.done <- err
	}
}

func (k *call) readRows(rows *pgconn.ResultReader) error {
	var buffer []byte
	for rows.NextRow() {
		columns := rows.Values()
		position := record.Position{Epoch: revisionEpoch, Index: binary.BigEndian.Uint64(columns[0])}
		found := client.Record{Revision: client.Revision(position.String())}
		if len(columns) > 1 {
			if len(columns[2]) > cap(buffer)-len(buffer) {
				buffer = make([]byte, 0, len(columns[2])*max(cap(k.records)-len(k.records), 1))
			}
			buffer = append(buffer, columns[2]...)
			found.Key, found.Value = string(columns[1]), buffer[len(buffer)-len(columns[2]):]
		}
		k.records = append(k.records, found)
	}
	_, err := rows.Close()
	return err
}

// execute returns at most rowLimit rows, or absentErr for none.
func execute(
	queue chan *call, statement string, rowLimit int, absentErr error, parameters ...string,
) ([]client.Record, error) {
	k := &call{statement: statement, records: make([]client.Record, 0, rowLimit), done: make(chan error, 1)}
	for _, parameter := range parameters {
		k.parameters = append(k.parameters, []byte(parameter))
	}
	queue <- k
	if err := <-k.done; err != nil || len(k.records) == 0 {
		return nil, cmp.Or(err, absentErr)
	}
	return k.records, nil
}

func encodeBigint(number uint64) string { return string(binary.BigEndian.AppendUint64(nil, number)) }

func (c *caller) Write(_ context.Context, write client.Write) (client.Revision, error) {
	operation := write.Operations[0]
	statement, argument := "create", string(operation.Value)
	if !operation.IfAbsent {
		position, err := record.ParsePosition(string(operation.IfRevision))
		if err != nil || !operation.Delete {
			return "", errors.New("the write is neither a creation nor a conditional deletion")
		}
		statement, argument = "delete", encodeBigint(position.Index)
	}
	rows, err := execute(c.writes, statement, 1, client.ErrConditionFailed,
		write.Account, operation.Collection, operation.Key, argument)
	if err != nil {
		return "", err
	}
	return rows[0].Revision, nil
}

func (c *caller) Get(_ context.Context, account, collection, key string) (client.Record, error) {
	rows, err := execute(c.reads, "get", 1, client.ErrNotFound, account, collection, key)
	if err != nil {
		return client.Record{}, err
	}
	return rows[0], nil
}

func (c *caller) List(_ context.Context, account, collection string, options client.ListOptions) (client.Page, error) {
	rows, err := execute(c.reads, "list", options.Limit, nil,
		account, collection, cmp.Or(options.Cursor, afterAllKeys), encodeBigint(uint64(options.Limit)))
	page := client.Page{Records: rows}
	if len(rows) == options.Limit {
		page.Cursor = rows[len(rows)-1].Key
	}
	return page, err
}
