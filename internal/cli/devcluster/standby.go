package devcluster

import (
	"errors"
	"io/fs"
	"os"
	"strings"

	"github.com/wuhollow/qshard/internal/server/security"
)

// standbyTokenName is that of the token with which a standby follows a cluster that has credentials.
const standbyTokenName = "standby"

// GetStandbyArguments returns the flags of a node of the cluster's standby.
func (c *Cluster) GetStandbyArguments() []string {
	arguments := []string{"--standby-of", strings.Join(c.GetEndpoints(), ",")}
	if c.config.CredentialsDirectory == "" {
		return arguments
	}
	layout := security.Layout{Directory: c.config.CredentialsDirectory}
	return append(arguments, "--standby-ca-file", layout.GetCAFile(),
		"--standby-token-file", layout.GetNamedTokenFile(standbyTokenName))
}

// EnsureStandbyToken must precede the start of a source with credentials, whose nodes would refuse a new token for a
// second.
func EnsureStandbyToken(credentialsDirectory string) error {
	layout := security.Layout{Directory: credentialsDirectory}
	if _, err := os.Stat(layout.GetNamedTokenFile(standbyTokenName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return layout.CreateToken(
		&security.TokenDefinition{Name: standbyTokenName, Verbs: []string{"read", "changes", "stop"}})
}
