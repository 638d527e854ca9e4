package cmdline

import (
	"regexp"
	"strings"
)

var plainShellWordPattern = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// QuoteShellWord makes text safe to paste into a POSIX shell.
func QuoteShellWord(text string) string {
	if plainShellWordPattern.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
