package security

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
)

// namedKind begins the line of a named token. Earlier releases refuse such a file, and so never ignore a scope.
const namedKind = "token"

// A tokenDigest identifies a token. Tokens have at least 128 random bits, so an unsalted fast hash can't be searched,
// and the time of a look-up reveals nothing of them.
type tokenDigest [sha256.Size]byte

func digestToken(token string) tokenDigest { return sha256.Sum256([]byte(token)) }

// tokenLine is one line of the token hashes: "ROLE DIGEST", or "token DIGEST DEFINITION".
type tokenLine struct {
	text string
	// grant is nil for a blank line or a comment.
	grant  *Grant
	digest tokenDigest
	isRole bool
}

func formatTokenHash(role Role, token string) string {
	return fmt.Sprintf("%s %x\n", role, digestToken(token))
}

func formatNamedTokenHash(definition *TokenDefinition, token string) (string, error) {
	encoded, err := json.Marshal(definition)
	return fmt.Sprintf("%s %x %s\n", namedKind, digestToken(token), encoded), err
}

// parseTokenLines returns all lines of text. Errors never quote it, since it may have a token pasted by mistake.
func parseTokenLines(text string) (lines []tokenLine, _ error) {
	for lineText := range strings.Lines(strings.TrimPrefix(text, byteOrderMark)) {
		line, err := parseTokenLine(lineText)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", len(lines)+1, err)
		}
		lines = append(lines, line)
	}
	return lines, nil
}

func parseTokenLine(text string) (tokenLine, error) {
	line, fields := tokenLine{text: text}, strings.Fields(text)
	if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
		return line, nil
	}
	permission, isRole := rolePermissions[Role(fields[0])]
	if isValid := isRole && len(fields) == 2 || fields[0] == namedKind && len(fields) > 2; !isValid {
		return line, errors.New(
			"expected a role (read, write, admin or monitor) and a digest, or a line from `qshard token create`")
	}
	digest, err := hex.DecodeString(fields[1])
	if err != nil || len(digest) != sha256.Size {
		return line, errors.New("the digest is not a SHA-256 in hexadecimal")
	}
	line.digest, line.isRole = tokenDigest(digest), isRole
	if isRole {
		line.grant = &Grant{Name: fmt.Sprintf("%s:%x", fields[0], digest[:4]), Permission: permission}
		return line, nil
	}
	_, encoded, _ := strings.Cut(text, fields[1])
	var definition TokenDefinition
	// An unknown member could be a restriction of a later release.
	if json.Unmarshal([]byte(encoded), &definition, json.RejectUnknownMembers(true)) != nil ||
		definition.Validate() != nil {
		return line, errors.New("the token's definition is not one that `qshard token create` writes")
	}
	line.grant = definition.buildGrant()
	return line, nil
}

// parseTokenHashes returns the grant of each token. A token with several roles has the permissions of all.
func parseTokenHashes(text string) (map[tokenDigest]*Grant, error) {
	lines, err := parseTokenLines(text)
	if err != nil {
		return nil, err
	}
	grants, isNamed := map[tokenDigest]*Grant{}, map[tokenDigest]bool{}
	for index, line := range lines {
		switch earlier := grants[line.digest]; {
		case line.grant == nil:
		case earlier == nil:
			grants[line.digest], isNamed[line.digest] = line.grant, !line.isRole
		case line.isRole && !isNamed[line.digest]:
			earlier.Permission |= line.grant.Permission
		case !earlier.Equal(line.grant):
			return nil, fmt.Errorf("line %d: an earlier line has the same digest and another definition", index+1)
		}
	}
	if !slices.ContainsFunc(lines, func(line tokenLine) bool { return line.grant != nil }) {
		return nil, errors.New("no token is listed")
	}
	return grants, nil
}
