package cli

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
	"github.com/wuhollow/qshard/internal/format/record"
)

const byteOrderMark = "\ufeff"

// AccountsCommand prints the names of the accounts, in the format that --accounts reads.
type AccountsCommand struct {
	ClientFlags
	Limit uint `placeholder:"N" help:"Most accounts to print (default: all)."`
}

// Run implements the command.
func (c *AccountsCommand) Run(ctx context.Context, streams *Streams) error {
	isEscaped, lineCount := isTerminal(streams.Output), 0
	return printElements(ctx, &c.ClientFlags, streams.Output, int(c.Limit),
		(*client.Client).Accounts, func(line []byte, account client.Account) []byte {
			lineCount++
			switch {
			case c.JSON:
				return fmt.Appendf(jsonl.AppendString(append(line, `{"account":`...), account.Name),
					`,"revision":%q}`+"\n", account.Revision)
			case isEscaped:
				return fmt.Appendln(line, escapeText(account.Name))
			case lineCount == 1 && strings.HasPrefix(account.Name, byteOrderMark):
				// A reader removes one from the start of a file. Unlike a second mark, an empty line is harmless
				// anywhere in a list that is concatenated or sorted.
				return fmt.Appendln(line, "\n"+account.Name)
			default:
				return append(append(line, account.Name...), '\n')
			}
		})
}

// AccountSelection are the flags of a command that works on many accounts.
type AccountSelection struct {
	Accounts string `xor:"selection" placeholder:"FILE" help:"The accounts named in this file, one on a line, or on standard input for -."`
	All      bool   `xor:"selection" help:"All accounts."`
}

// readAccountFile returns each name once. It checks the whole file first, so that a bad line has no partial effect.
func readAccountFile(ctx context.Context, streams *Streams, path string) (iter.Seq2[string, error], error) {
	var names []string
	isListed := map[string]bool{}
	err := readAllLines(ctx, streams, path, func(name string) error {
		err := record.ValidateAccount([]byte(name))
		if err != nil && isBlank(name) {
			return nil
		}
		if !isListed[name] {
			names, isListed[name] = append(names, name), true
		}
		return err
	})
	return func(yield func(string, error) bool) {
		for _, name := range names {
			if !yield(name, nil) {
				return
			}
		}
	}, err
}

func listAccountNames(ctx context.Context, cluster *client.Client, timeout time.Duration) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for account, err := range client.WithElementTimeout(ctx, timeout, cluster.Accounts) {
			if !yield(account.Name, err) {
				return
			}
		}
	}
}
