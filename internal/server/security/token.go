package security

import (
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"strings"
)

// maxTokenFileBytes bounds what ReadTokenFile reads. A generated token has under 100 bytes.
const maxTokenFileBytes = 256

const byteOrderMark = "\ufeff"

// generateToken returns a token whose prefix identifies it to people and to secret scanners.
func generateToken(role Role) string { return fmt.Sprintf("qshard_%s_%s", role, rand.Text()) }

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
