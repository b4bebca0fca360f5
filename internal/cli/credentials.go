package cli

import (
	"fmt"

	"github.com/wuhollow/qshard/internal/server/security"
)

// CredentialsCommand generates a cluster's certificates and tokens.
type CredentialsCommand struct {
	Directory string   `name:"dir" required:"" placeholder:"DIR" help:"Directory for the credentials. Existing credentials are never overwritten."`
	Hosts     []string `name:"host" placeholder:"HOST" help:"DNS name (wildcards allowed) or IP address at which HTTPS clients reach the nodes. Repeatable. Loopback is always included."`
	Renew     bool     `help:"Replace only the node certificate in --dir: extend its validity, and add any --host."`
}

// Run writes the files and prints their paths, never their contents.
func (c *CredentialsCommand) Run(streams *Streams) error {
	layout := security.Layout{Directory: c.Directory}
	if c.Renew {
		if err := security.Renew(c.Directory, c.Hosts); err != nil {
			return err
		}
		_, err := fmt.Fprintf(streams.Output,
			"Renewed the node certificate. Copy %s to every node, then restart the nodes one at a time.\n",
			layout.GetNodeDirectory())
		return err
	}
	if err := security.Generate(c.Directory, c.Hosts); err != nil {
		return err
	}
	_, err := fmt.Fprintf(streams.Output, `%s
    Copy to every node, and pass as --credentials-dir.
%s
    Give each client ca.crt and one token: read, write, admin or monitor.
%s
    The CA's key. Keep it off the nodes; only --renew needs it.
`, layout.GetNodeDirectory(), layout.GetClientDirectory(), layout.GetAuthorityDirectory())
	return err
}
