package security

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
)

// maxTokenFileBytes bounds what ReadTokenFile reads. A generated token has under 50 bytes.
const maxTokenFileBytes = 256

const byteOrderMark = "\ufeff"

// A tokenHash grants a permission to the token with that digest. Tokens have at least 128 random
// bits, so an unsalted fast hash can't be searched.
type tokenHash struct {
	digest     [sha256.Size]byte
	permission Permission
}

// generateToken returns a token whose prefix identifies it to people and to secret scanners.
func generateToken(role Role) string { return fmt.Sprintf("qshard_%s_%s", role, rand.Text()) }

func formatTokenHash(role Role, token string) string {
	return fmt.Sprintf("%s %x\n", role, sha256.Sum256([]byte(token)))
}

// parseTokenHashes parses lines of "role digest". A role may have several tokens, which permits
// rotation. Errors never quote the text, which may be a token pasted by mistake.
func parseTokenHashes(text string) ([]tokenHash, error) {
	var hashes []tokenHash
	for index, line := range strings.Split(strings.TrimPrefix(text, byteOrderMark), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		permission, isKnown := rolePermissions[Role(fields[0])]
		if !isKnown || len(fields) != 2 {
			return nil, fmt.Errorf("line %d: expected a role (read, write, admin or monitor) and a digest", index+1)
		}
		digest, err := hex.DecodeString(fields[1])
		if err != nil || len(digest) != sha256.Size {
			return nil, fmt.Errorf("line %d: the digest is not a SHA-256 in hexadecimal", index+1)
		}
		hashes = append(hashes, tokenHash{[sha256.Size]byte(digest), permission})
	}
	if hashes == nil {
		return nil, errors.New("no token is listed")
	}
	return hashes, nil
}

// lookUpToken returns the permission of token, or 0. It compares every hash in constant time.
func lookUpToken(hashes []tokenHash, token string) Permission {
	digest := sha256.Sum256([]byte(token))
	var permission Permission
	for _, hash := range hashes {
		if subtle.ConstantTimeCompare(hash.digest[:], digest[:]) == 1 {
			permission |= hash.permission
		}
	}
	return permission
}

// ReadTokenFile returns the token in the file at path, without surrounding white space.
func ReadTokenFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", fmt.Errorf("read the token: %w", err)
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxTokenFileBytes+1))
	if err != nil {
		return "", fmt.Errorf("read the token: %w", err)
	}
	token := strings.TrimSpace(strings.TrimPrefix(string(content), byteOrderMark))
	isInvalid := func(character rune) bool { return character <= ' ' || character > '~' }
	if token == "" || len(content) > maxTokenFileBytes || strings.ContainsFunc(token, isInvalid) {
		return "", fmt.Errorf("%s is not a token file: expected one word of 1 to %d ASCII characters",
			path, maxTokenFileBytes)
	}
	return token, nil
}
