package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// escapeText writes control characters, bidirectional overrides and invalid UTF-8 as Go escapes,
// so that a user's text cannot drive the terminal or forge a row.
func escapeText(text string) string {
	var escaped strings.Builder
	escaped.Grow(len(text))
	for text != "" {
		if plainBytes := countPrintableASCII(text); plainBytes > 0 {
			escaped.WriteString(text[:plainBytes])
			text = text[plainBytes:]
			continue
		}
		character, size := utf8.DecodeRuneInString(text)
		switch {
		case character == utf8.RuneError && size == 1:
			fmt.Fprintf(&escaped, `\x%02x`, text[0])
		case unicode.In(character, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control):
			escaped.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
		default:
			escaped.WriteRune(character)
		}
		text = text[size:]
	}
	return escaped.String()
}

// countPrintableASCII returns the length of the prefix that needs no look-up in Unicode's tables.
func countPrintableASCII(text string) (count int) {
	for count < len(text) && ' ' <= text[count] && text[count] <= '~' {
		count++
	}
	return count
}

// escapeLines is escapeText for a message of several lines.
func escapeLines(text string) string {
	lines := strings.Split(text, "\n")
	for index, line := range lines {
		lines[index] = escapeText(line)
	}
	return strings.Join(lines, "\n")
}

// printJSON writes report as one line.
func printJSON(output io.Writer, report any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(report)
}
