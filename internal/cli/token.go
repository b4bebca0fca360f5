package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/wuhollow/qshard/internal/server/security"
)

// TokenCommand manages the tokens in a directory from `qshard credentials`.
type TokenCommand struct {
	Create TokenCreateCommand `cmd:"" help:"Make a named token with a scope."`
	List   TokenListCommand   `cmd:"" help:"Show what each token permits."`
	Revoke TokenRevokeCommand `cmd:"" help:"Remove a token."`
}

// TokenFlags locate the credentials.
type TokenFlags struct {
	Directory string `name:"dir" default:"credentials" placeholder:"DIR" help:"Directory that the credentials command has written (default: credentials)."`
}

func (f *TokenFlags) getLayout() security.Layout { return security.Layout{Directory: f.Directory} }

// TokenCreateCommand makes a named token.
type TokenCreateCommand struct {
	TokenFlags
	Name        string   `arg:"" help:"Name of the token, which the logs show."`
	Allow       []string `required:"" placeholder:"VERB" help:"Any of read, write, changes, delete-account, rollback and stop, separated by commas."`
	Accounts    []string `sep:"none" placeholder:"PREFIX" help:"Only the accounts whose names begin with this (default: all)."`
	Collections []string `sep:"none" placeholder:"LIST" help:"Only these collections, separated by commas (default: all)."`
}

// buildDefinition refuses an empty flag, since an unset shell variable would otherwise lift the restriction.
func (c *TokenCreateCommand) buildDefinition() (*security.TokenDefinition, error) {
	definition := &security.TokenDefinition{Name: c.Name, Verbs: c.Allow}
	for index, prefix := range c.Accounts {
		switch definition.AccountPrefix = prefix; {
		case index > 0:
			return nil, errors.New("--accounts is repeated, and a token has one prefix")
		case prefix == "":
			return nil, errors.New("--accounts is empty; leave it out to permit all accounts")
		case strings.HasSuffix(prefix, "*"):
			return nil, fmt.Errorf("--accounts is %.80q, expected a prefix without a final *", prefix)
		}
	}
	for _, list := range c.Collections {
		for collection := range strings.SplitSeq(list, ",") {
			definition.Collections = append(definition.Collections, strings.TrimSpace(collection))
		}
	}
	return definition, definition.Validate()
}

// Validate is called by the parser.
func (c *TokenCreateCommand) Validate() error {
	_, err := c.buildDefinition()
	return err
}

// Run prints the path of the token, never its content.
func (c *TokenCreateCommand) Run(streams *Streams) error {
	definition, err := c.buildDefinition()
	if err != nil {
		return err
	}
	layout := c.getLayout()
	if err := layout.CreateToken(definition); err != nil {
		return err
	}
	_, err = fmt.Fprintf(streams.Output,
		"%s\n    Give this to the client. It works once every node has a copy of %s.\n",
		layout.GetNamedTokenFile(c.Name), layout.GetNodeDirectory())
	return err
}

// TokenListCommand shows the tokens.
type TokenListCommand struct{ TokenFlags }

// Run implements the command.
func (c *TokenListCommand) Run(streams *Streams) error {
	grants, err := c.getLayout().ListTokens()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(streams.Output, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "NAME\tPERMISSIONS\tACCOUNTS\tCOLLECTIONS")
	for _, grant := range grants {
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s*\t%s\n", grant.Name, grant.Permission,
			escapeText(grant.AccountPrefix), escapeText(cmp.Or(strings.Join(grant.Collections, ","), "*")))
	}
	return table.Flush()
}

// TokenRevokeCommand removes a token.
type TokenRevokeCommand struct {
	TokenFlags
	Name string `arg:"" help:"Name of the token, as the list shows it."`
}

// Run implements the command.
func (c *TokenRevokeCommand) Run(streams *Streams) error {
	layout := c.getLayout()
	if err := layout.RevokeToken(c.Name); err != nil {
		return err
	}
	_, err := fmt.Fprintf(streams.Output, "Removed %s. A node refuses it once it has a copy of %s.\n",
		c.Name, layout.GetNodeDirectory())
	return err
}
