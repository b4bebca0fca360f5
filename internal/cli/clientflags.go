package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/server/security"
)

const (
	// defaultEndpoint is the first node of `qshard dev`.
	defaultEndpoint = "http://127.0.0.1:7401"
	// tokenVariable has no flag, because other users can read a process's arguments.
	tokenVariable = "QSHARD_TOKEN"
)

// ClientFlags are the flags of every command that calls a cluster.
type ClientFlags struct {
	Endpoint   []string      `group:"Connection" default:"${default_endpoint}" placeholder:"URL" help:"HTTP URL of a node, or several separated by commas (default: ${default})."`
	TokenFile  string        `group:"Connection" placeholder:"FILE" help:"File that holds the token. Without it, the token is the value of QSHARD_TOKEN."`
	CAFile     string        `group:"Connection" name:"ca-file" placeholder:"FILE" help:"CA certificate of the cluster. Turns on TLS, without which no token is sent."`
	Timeout    time.Duration `group:"Connection" default:"20s" help:"How long each request is retried. The default outlasts a failover."`
	Timing     bool          `group:"Connection" help:"Print the longest time that a request was queued, replicating and waiting for the bucket, on standard error."`
	AllowStale bool          `group:"Connection" help:"Let a standby cluster answer reads, which may then lack recent writes."`
	JSON       bool          `name:"json" help:"Print JSON."`

	// interrupted ends the wait for TokenFile and CAFile, which may be pipes.
	interrupted <-chan struct{}
}

func (f *ClientFlags) setInterruption(interrupted <-chan struct{}) { f.interrupted = interrupted }

func (f *ClientFlags) isTimed() bool { return f.Timing }

// Options returns the client's options.
func (f *ClientFlags) Options() (client.Options, error) {
	var options client.Options
	err := runUnlessStalled(f.interrupted, defaultStallTimeout, func() (err error) {
		options, err = f.loadOptions()
		return err
	})
	if err != nil {
		return client.Options{}, err
	}
	return options, nil
}

func (f *ClientFlags) loadOptions() (client.Options, error) {
	options := client.Options{
		Endpoints: f.Endpoint, Token: strings.TrimSpace(os.Getenv(tokenVariable)), AllowStale: f.AllowStale,
	}
	if f.Timeout <= 0 {
		return options, fmt.Errorf("--timeout is %v, but must be positive", f.Timeout)
	}
	var err error
	if f.TokenFile != "" {
		options.Token, err = security.ReadTokenFile(f.TokenFile)
		if err != nil {
			return options, err
		}
	}
	if f.CAFile != "" {
		options.TLS, err = security.LoadClientTLS(f.CAFile)
	} else {
		// Only a cluster with TLS takes tokens, so without it the token could only leak.
		options.Token = ""
	}
	return options, err
}

func (f *ClientFlags) newClient() (*client.Client, error) {
	options, err := f.Options()
	if err != nil {
		return nil, err
	}
	options.IsOperator = true
	return client.New(options)
}

// callCluster makes one request within --timeout.
func callCluster[Result any](
	ctx context.Context, flags *ClientFlags, call func(context.Context, *client.Client) (Result, error),
) (Result, error) {
	cluster, err := flags.newClient()
	if err != nil {
		var zero Result
		return zero, err
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(ctx, flags.Timeout)
	defer cancel()
	return call(ctx, cluster)
}

// printReport prints report with --json, and otherwise the line text.
func (f *ClientFlags) printReport(output io.Writer, report any, text string) error {
	if f.JSON {
		return printJSON(output, report)
	}
	_, err := fmt.Fprintln(output, text)
	return err
}

func (f *ClientFlags) printRevision(output io.Writer, revision client.Revision) error {
	return f.printReport(output, map[string]client.Revision{"revision": revision}, string(revision))
}
