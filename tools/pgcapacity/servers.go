package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/internal/testing/benchmark"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

// settings favour PostgreSQL wherever the systems differ. Like qshard, it acknowledges a write that is in the memory
// of two machines, and waits for no disk. Its buffers hold all data, where the node has 1 GiB and the page cache.
var settings = []string{
	"listen_addresses=127.0.0.1", "unix_socket_directories=", "max_connections=600",
	"fsync=off", "full_page_writes=off", "synchronous_commit=remote_write",
	"shared_buffers=16GB", "max_wal_size=32GB", "checkpoint_timeout=30min", "wal_buffers=256MB",
	"maintenance_work_mem=4GB", "max_parallel_maintenance_workers=8",
	"plan_cache_mode=force_generic_plan", "jit=off", "enable_bitmapscan=off", "enable_seqscan=off",
}

// nobodyID runs the servers for root, whom PostgreSQL refuses.
const nobodyID = 65534

func newServerCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	// SIGQUIT also ends the server's children, without a checkpoint.
	command.SysProcAttr, command.Stderr, command.Dir = &syscall.SysProcAttr{Pdeathsig: syscall.SIGQUIT}, os.Stderr, "/"
	if os.Geteuid() == 0 {
		command.SysProcAttr.Credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
	}
	return command
}

// startServer returns once the server accepts a connection. stop takes the signal of a shutdown mode.
func (o *options) startServer(
	ctx context.Context, directory string, port int, cpus []int, further ...string,
) (_ *pgx.Conn, stop func(syscall.Signal), _ error) {
	arguments := []string{filepath.Join(o.Bin, "postgres"), "-D", directory, "-p", fmt.Sprint(port)}
	if cpus != nil {
		list := strings.ReplaceAll(strings.Trim(fmt.Sprint(cpus), "[]"), " ", ",")
		arguments = append([]string{"taskset", "--cpu-list", list}, arguments...)
	}
	for _, setting := range append(append(further, "log_min_messages=panic"), settings...) {
		arguments = append(arguments, "-c", setting)
	}
	command := newServerCommand(context.WithoutCancel(ctx), arguments...)
	if err := command.Start(); err != nil {
		return nil, func(syscall.Signal) {}, err
	}
	stop = func(signal syscall.Signal) { _, _ = command.Process.Signal(signal), command.Wait() }
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		connection, err := pgx.Connect(ctx, formatAddress(port))
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return connection, stop, err
		}
	}
}

func formatAddress(port int) string {
	return fmt.Sprintf("host=127.0.0.1 port=%d user=postgres sslmode=disable", port)
}

// buildTemplate returns the directory of a stopped server that has the data set.
func (o *options) buildTemplate(ctx context.Context, shape dataset.Shape) (string, error) {
	template := filepath.Join(o.Dir,
		fmt.Sprintf("accounts-%d-records-%d-%v", shape.CountAccounts(), o.Records, o.TimeKeys))
	if _, err := os.Stat(template); !errors.Is(err, fs.ErrNotExist) {
		return template, err
	}
	partial := template + ".partial"
	err := errors.Join(os.RemoveAll(partial), os.MkdirAll(o.Dir, 0o755))
	if os.Geteuid() == 0 {
		err = errors.Join(err, os.Chown(o.Dir, nobodyID, nobodyID))
	}
	initialize := newServerCommand(ctx, filepath.Join(o.Bin, "initdb"), "-D", partial,
		"--username=postgres", "--auth=trust", "--locale=C", "--no-sync", "--no-data-checksums")
	if err := errors.Join(err, initialize.Run()); err != nil {
		return "", err
	}
	// Without a log of the load, the copies are half as large.
	connection, stop, err := o.startServer(ctx, partial, o.Port, nil, "wal_level=minimal", "max_wal_senders=0")
	if err == nil {
		err = loadRecords(ctx, connection, shape)
	}
	if stop(syscall.SIGINT); err != nil {
		return "", err
	}
	// A standby can only follow a server that has last run with the default wal_level.
	_, stop, err = o.startServer(ctx, partial, o.Port, nil)
	if stop(syscall.SIGINT); err != nil {
		return "", err
	}
	return template, os.Rename(partial, template)
}

// loadRecords stores each collection in key order, as after CLUSTER. A page thus reads few blocks.
func loadRecords(ctx context.Context, connection *pgx.Conn, shape dataset.Shape) error {
	revisions, err := dataset.ComputeRevisions(ctx, shape, dataset.Whole)
	if err != nil {
		return err
	}
	var c dataset.Collection
	var account string
	nextID, rank := uint32(0), 0
	nextRow := func() ([]any, error) {
		if rank++; rank >= c.RecordCount {
			if int(nextID) == shape.CountAccounts()*int(dataset.KindCount) {
				return nil, nil
			}
			c, nextID, rank = shape.GetCollection(nextID), nextID+1, 0
			account = c.GetAccountName()
		}
		key := c.GetKey(rank)
		return []any{
			int64(revisions.Get(&c, rank).Index), account, c.Kind.String(), c.FormatKey(key),
			c.AppendValue(make([]byte, 0, 1024), key),
		}, nil
	}
	return pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
		_, err := transaction.Exec(ctx, `CREATE SEQUENCE revisions START 1000000000 CACHE 1000;
			CREATE TABLE records (revision bigint, account text, collection text, key text, value bytea)`)
		if err == nil {
			_, err = transaction.CopyFrom(ctx, pgx.Identifier{"records"},
				[]string{"revision", "account", "collection", "key", "value"}, pgx.CopyFromFunc(nextRow))
		}
		if err == nil {
			_, err = transaction.Exec(ctx, "ALTER TABLE records ADD PRIMARY KEY (account, collection, key)")
		}
		return err
	})
}

// startServers runs a primary and two standbys on copies of template. The caller calls stop even after an error.
func (o *options) startServers(ctx context.Context, template string, cpus benchmark.CPUs) (stop func(), _ error) {
	const serverCount = 3
	var copies errgroup.Group
	var directories []string
	var stops []func(syscall.Signal)
	stop = func() {
		for _, stopServer := range stops {
			stopServer(syscall.SIGQUIT)
		}
		for _, directory := range directories {
			_ = os.RemoveAll(directory)
		}
	}
	for index := range serverCount {
		directory := filepath.Join(o.Dir, fmt.Sprint("server-", index))
		directories = append(directories, directory)
		copies.Go(func() error {
			err := errors.Join(os.RemoveAll(directory), newServerCommand(ctx, "cp", "-a", template, directory).Run())
			if index > 0 {
				err = errors.Join(err, os.WriteFile(filepath.Join(directory, "standby.signal"), nil, 0o644))
			}
			return err
		})
	}
	if err := copies.Wait(); err != nil {
		return stop, err
	}
	primary, stopPrimary, err := o.startServer(ctx, directories[0], o.Port, cpus.Owner,
		"synchronous_standby_names=ANY 1 (*)")
	stops = append(stops, stopPrimary)
	for index := 1; index < serverCount && err == nil; index++ {
		var stopStandby func(syscall.Signal)
		_, stopStandby, err = o.startServer(ctx, directories[index], o.Port+index, cpus.Followers,
			"primary_conninfo="+formatAddress(o.Port))
		stops = append(stops, stopStandby)
	}
	if err == nil {
		// The commit also shows that a standby follows.
		_, err = primary.Exec(ctx,
			"CREATE EXTENSION pg_prewarm; SELECT pg_prewarm('records'), pg_prewarm('records_pkey')")
	}
	return stop, err
}
