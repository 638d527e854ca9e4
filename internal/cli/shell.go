package cli

import (
	"regexp"
	"strings"
)

var plainShellWordPattern = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// quoteShellWord makes text safe to paste into a POSIX shell.
func quoteShellWord(text string) string {
	if plainShellWordPattern.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
