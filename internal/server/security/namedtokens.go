package security

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/wuhollow/qshard/internal/format/record"
)

// verbPermissions has what a named token can be allowed. A rollback consists of reads and writes.
var verbPermissions = map[string]Permission{
	"read":           PermissionRead,
	"write":          PermissionWrite,
	"changes":        PermissionChanges,
	"delete-account": PermissionDeleteAccount,
	"rollback":       PermissionRollBack | PermissionRead | PermissionWrite,
	"stop":           PermissionStop,
}

// tokenNamePattern keeps a name usable in a file name and in a log.
var tokenNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

// TokenDefinition describes a named token.
type TokenDefinition struct {
	Name  string   `json:"name"`
	Verbs []string `json:"allow"`
	Scope
}

// Validate returns what is wrong with the definition.
func (d *TokenDefinition) Validate() error {
	if !tokenNamePattern.MatchString(d.Name) {
		return fmt.Errorf("the name is %.80q, expected 1 to 64 of a-z, 0-9, and after the first also . _ -", d.Name)
	}
	if _, isRole := rolePermissions[Role(d.Name)]; isRole {
		return fmt.Errorf("the name %q is that of a role", d.Name)
	}
	knownVerbs := strings.Join(slices.Sorted(maps.Keys(verbPermissions)), ", ")
	if len(d.Verbs) == 0 {
		return fmt.Errorf("no verb is allowed, expected some of %s", knownVerbs)
	}
	for _, verb := range d.Verbs {
		permission, isKnown := verbPermissions[verb]
		if !isKnown {
			return fmt.Errorf("the verb is %.80q, expected one of %s", verb, knownVerbs)
		}
		if permission&(PermissionDeleteAccount|PermissionRollBack) != 0 && len(d.Collections) > 0 {
			return fmt.Errorf("%s covers a whole account, so it cannot be limited to collections", verb)
		}
		if permission == PermissionStop && d.IsRestricted() {
			return errors.New("stop covers the whole cluster, so it cannot be limited to accounts or collections")
		}
	}
	if d.AccountPrefix != "" {
		if err := record.ValidateName("the prefix of accounts", []byte(d.AccountPrefix),
			record.MaxAccountBytes); err != nil {
			return err
		}
	}
	for _, collection := range d.Collections {
		if err := record.ValidateCollection([]byte(collection)); err != nil {
			return err
		}
	}
	return nil
}

func (d *TokenDefinition) buildGrant() *Grant {
	grant := &Grant{Name: d.Name, Permission: PermissionMonitor, Scope: Scope{
		AccountPrefix: d.AccountPrefix, Collections: slices.Compact(slices.Sorted(slices.Values(d.Collections))),
	}}
	for _, verb := range d.Verbs {
		grant.Permission |= verbPermissions[verb]
	}
	return grant
}

// CreateToken writes a new token to GetNamedTokenFile, and adds its hash to the node directory.
func (l Layout) CreateToken(definition *TokenDefinition) error {
	if err := definition.Validate(); err != nil {
		return err
	}
	token := generateToken(Role(definition.Name))
	text, err := formatNamedTokenHash(definition, token)
	if err != nil {
		return err
	}
	return l.updateTokenHashes(func(lines []tokenLine) ([]tokenLine, error) {
		if slices.ContainsFunc(lines, func(line tokenLine) bool { return line.hasName(definition.Name) }) {
			return nil, fmt.Errorf("a token named %s exists; revoke it, or choose another name", definition.Name)
		}
		if err := os.MkdirAll(l.GetClientDirectory(), directoryMode); err != nil {
			return nil, err
		}
		file, err :=
			os.OpenFile(l.GetNamedTokenFile(definition.Name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, secretFileMode)
		if err != nil {
			return nil, fmt.Errorf("%w; a token's file is never overwritten", err)
		}
		return append(lines, tokenLine{text: text}), writeAndClose(file, token+"\n")
	})
}

// RevokeToken removes the token with a name from ListTokens from the node directory, and deletes its file.
func (l Layout) RevokeToken(name string) error {
	err := l.updateTokenHashes(func(lines []tokenLine) ([]tokenLine, error) {
		index := slices.IndexFunc(lines, func(line tokenLine) bool { return line.hasName(name) })
		if index < 0 {
			return nil, fmt.Errorf("no token is named %.80q; see `qshard token list`", name)
		}
		digest := lines[index].digest
		return slices.DeleteFunc(lines, func(line tokenLine) bool {
			return line.hasName(name) || line.digest == digest
		}), nil
	})
	if err != nil {
		return err
	}
	if err := os.Remove(l.GetNamedTokenFile(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// ListTokens returns the grants of the node directory's tokens, sorted by name.
func (l Layout) ListTokens() ([]*Grant, error) {
	grants, err := loadTokenHashes(l.getNodeFile(tokenHashesName))
	return slices.SortedFunc(maps.Values(grants), func(a, b *Grant) int { return strings.Compare(a.Name, b.Name) }), err
}

func (line *tokenLine) hasName(name string) bool { return line.grant != nil && line.grant.Name == name }

// updateTokenHashes replaces the file atomically, since nodes may be reading it. It excludes other updates, because
// a lost one could undo a revocation.
func (l Layout) updateTokenHashes(update func([]tokenLine) ([]tokenLine, error)) error {
	directory, err := os.Open(l.GetNodeDirectory())
	if err != nil {
		return fmt.Errorf("%w; expected the directory that `qshard credentials` has written", err)
	}
	defer directory.Close()
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", directory.Name(), err)
	}
	path := l.getNodeFile(tokenHashesName)
	previousText, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	lines, err := parseTokenLines(string(previousText))
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if lines, err = update(lines); err != nil {
		return err
	}
	var text strings.Builder
	for _, line := range lines {
		text.WriteString(strings.TrimSuffix(line.text, "\n") + "\n")
	}
	if _, err := parseTokenHashes(text.String()); err != nil {
		return fmt.Errorf("nodes would refuse the new %s: %w", path, err)
	}
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, secretFileMode)
	if err != nil {
		return err
	}
	if err := errors.Join(copyOwnership(file, path), writeAndClose(file, text.String())); err != nil {
		return err
	}
	return errors.Join(os.Rename(file.Name(), path), directory.Sync())
}

// copyOwnership gives file the owner and the mode of path, so that a node under another user can still read it.
func copyOwnership(file *os.File, path string) error {
	var status syscall.Stat_t
	if err := syscall.Stat(path, &status); err != nil {
		return err
	}
	return errors.Join(file.Chown(int(status.Uid), int(status.Gid)), file.Chmod(fs.FileMode(status.Mode).Perm()))
}

func writeAndClose(file *os.File, text string) error {
	_, err := file.WriteString(text)
	return errors.Join(err, file.Sync(), file.Close())
}
