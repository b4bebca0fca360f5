// Package cli implements the qshard command, with one file for each subcommand.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"reflect"
	"slices"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
)

// Exit codes other than 0.
const (
	exitFailure = 1
	exitUsage   = 2
)

// commands is the grammar of the command line.
type commands struct {
	Dev          DevCommand          `cmd:"" group:"Servers" help:"Run a cluster and an S3 stand-in on this machine."`
	Node         NodeCommand         `cmd:"" group:"Servers" help:"Run one node."`
	BucketServer BucketServerCommand `cmd:"" group:"Servers" help:"Run the S3 stand-in."`

	Put      PutCommand      `cmd:"" group:"Data" help:"Store a record and print its revision."`
	Get      GetCommand      `cmd:"" group:"Data" help:"Print a record's value."`
	Delete   DeleteCommand   `cmd:"" group:"Data" help:"Delete a record."`
	Add      AddCommand      `cmd:"" group:"Data" help:"Add to a counter and print the sum."`
	Append   AppendCommand   `cmd:"" group:"Data" help:"Store a record under a new key, in commit order, and print the key."`
	Write    WriteCommand    `cmd:"" group:"Data" help:"Apply the operations in a JSON Lines file atomically."`
	List     ListCommand     `cmd:"" group:"Data" help:"Print the records of a collection."`
	Read     ReadCommand     `cmd:"" group:"Data" help:"Run the gets and lists in a JSON Lines file concurrently."`
	Revision RevisionCommand `cmd:"" group:"Data" help:"Print an account's revision, or wait for a later one."`
	Accounts AccountsCommand `cmd:"" group:"Data" help:"Print the names of all accounts."`
	Import   ImportCommand   `cmd:"" group:"Data" help:"Store the records in a JSON Lines file."`
	Export   ExportCommand   `cmd:"" group:"Data" help:"Print accounts as JSON Lines, each at one revision."`

	DeleteAccount DeleteAccountCommand `cmd:"" group:"Data" help:"Delete an account, and erase its history."`
	Changes       ChangesCommand       `cmd:"" group:"Data" help:"Print the change stream as JSON Lines."`
	Group         GroupCommand         `cmd:"" group:"Data" help:"Show, restart or delete a consumer group of the change stream."`
	Rollback      RollbackCommand      `cmd:"" group:"Data" help:"Return accounts to their state at a past time."`

	Status            StatusCommand            `cmd:"" group:"Operations" help:"Show the nodes, the shards and any problems."`
	Settings          SettingsCommand          `cmd:"" group:"Operations" help:"Show or change the settings of the cluster."`
	Top               TopCommand               `cmd:"" group:"Operations" help:"Show the busiest accounts and shards."`
	Drain             DrainCommand             `cmd:"" group:"Operations" help:"Move all replicas off a node, and wait until that is done."`
	Undrain           UndrainCommand           `cmd:"" group:"Operations" help:"Let a drained node take shards again."`
	DeclareDead       DeclareDeadCommand       `cmd:"" group:"Operations" help:"Declare that a silent node's process has ended."`
	AcknowledgeLosses AcknowledgeLossesCommand `cmd:"" group:"Operations" help:"Record that the loss reports have been dealt with."`
	FinalizeUpgrade   FinalizeUpgradeCommand   `cmd:"" group:"Operations" help:"Turn on the formats of a new release."`
	Switchover        SwitchoverCommand        `cmd:"" group:"Operations" help:"Stop a standby's source, and make the standby the primary with no loss."`
	Promote           PromoteCommand           `cmd:"" group:"Operations" help:"Make a standby the primary, once its source has ended."`
	Verify            VerifyCommand            `cmd:"" group:"Operations" help:"Check the objects in a bucket, with or without a running cluster."`
	Backup            BackupCommand            `cmd:"" group:"Operations" help:"Copy a cluster's bucket incrementally, while it runs."`
	Restore           RestoreCommand           `cmd:"" group:"Operations" help:"Make a new cluster from a backup."`
	Rebuild           RebuildCommand           `cmd:"" group:"Operations" help:"Bring a restored cluster up to date from the damaged one that it replaces."`
	Credentials       CredentialsCommand       `cmd:"" group:"Operations" help:"Generate certificates and tokens."`
	Token             TokenCommand             `cmd:"" group:"Operations" help:"Make, list or revoke tokens with a scope."`
	Bench             BenchCommand             `cmd:"" group:"Operations" help:"Generate open-loop load and check the answers."`
	BenchChanges      BenchChangesCommand      `cmd:"" group:"Operations" help:"Measure the rate and the delay of the change stream."`
	Version           VersionCommand           `cmd:"" group:"Operations" help:"Print the version."`
}

// Streams are a command's standard streams.
type Streams struct {
	Input         io.Reader
	Output, Error io.Writer
}

// Main runs the process's command line and returns its exit code.
func Main() int {
	// Repeated signals stay caught, so that they cannot interrupt a node's last flush.
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	return Run(ctx, os.Args[1:], &Streams{Input: os.Stdin, Output: os.Stdout, Error: os.Stderr})
}

// Run runs one command line and returns its exit code. --help exits the process.
func Run(ctx context.Context, arguments []string, streams *Streams) int {
	switch {
	case len(arguments) == 0:
		arguments = []string{"--help"}
	case arguments[0] == "help":
		arguments = slices.Concat(arguments[1:], []string{"--help"})
	case arguments[0] == "--version":
		arguments = slices.Concat([]string{"version"}, arguments[1:])
	}
	command, err := newParser(ctx, selectGrammar(arguments[0]), streams).Parse(arguments)
	if parseError, ok := errors.AsType[*kong.ParseError](err); ok {
		command = parseError.Context
	} else if err == nil {
		err = refuseEmptyFlags(command)
	}
	if err != nil {
		printError(streams, err)
		fmt.Fprintf(streams.Error, "Run '%s --help' for usage.\n", getCommandPath(command))
		return exitUsage
	}
	target := command.Selected().Target.Addr().Interface()
	streams = limitOutputStalls(ctx, streams, target)
	command.Bind(streams)
	if flags, ok := target.(interface{ setInterruption(<-chan struct{}) }); ok {
		flags.setInterruption(ctx.Done())
	}
	if flags, ok := target.(interface{ isTimed() bool }); ok && flags.isTimed() {
		var recorder client.TimingRecorder
		command.BindTo(client.WithTimingRecorder(ctx, &recorder), (*context.Context)(nil))
		defer func() {
			timing := recorder.GetLongest()
			fmt.Fprintf(streams.Error, "queue %v, replication %v, bucket %v\n",
				timing.Queued, timing.Replicating, timing.Bucket)
		}()
	}
	if err := command.Run(); err != nil {
		printError(streams, err)
		return exitFailure
	}
	return 0
}

// selectGrammar returns commands with only the field that name selects, if there is one. Building the
// parser of all commands takes longer than a request.
func selectGrammar(name string) any {
	var fieldName string
	for word := range strings.SplitSeq(name, "-") {
		if word == "" || word != strings.ToLower(word) {
			return new(commands)
		}
		fieldName += strings.ToUpper(word[:1]) + word[1:]
	}
	if field, ok := reflect.TypeFor[commands]().FieldByName(fieldName); ok {
		return reflect.New(reflect.StructOf([]reflect.StructField{field})).Interface()
	}
	return new(commands)
}

func newParser(ctx context.Context, grammar any, streams *Streams) *kong.Kong {
	return kong.Must(grammar,
		kong.Name("qshard"),
		kong.Description("A sharded account-data store that acknowledges "+
			"writes from replicated memory and keeps them in object storage."),
		kong.DefaultEnvars("QSHARD"),
		kong.Vars{"default_endpoint": defaultEndpoint, "default_bucket": devcluster.DefaultBucketURL},
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Writers(streams.Output, streams.Error),
		kong.TypeMapper(reflect.TypeFor[string](), kong.MapperFunc(decodeVerbatim)),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Bind(streams))
}

// decodeVerbatim replaces kong's string mapper, which rewrites bytes that are not valid UTF-8.
func decodeVerbatim(decoder *kong.DecodeContext, target reflect.Value) error {
	token, err := decoder.Scan.PopValue("string")
	if err == nil {
		target.SetString(token.String())
	}
	return err
}

// getCommandPath names the subcommand, as far as it was parsed.
func getCommandPath(command *kong.Context) string {
	if command != nil && command.Selected() != nil {
		return command.Selected().FullPath()
	}
	return "qshard"
}

func printError(streams *Streams, err error) {
	fmt.Fprintf(streams.Error, "qshard: %s\n", escapeLines(err.Error()))
}
