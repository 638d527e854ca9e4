package health

import "regexp"

// quotedTextPattern matches the output of %q, also if it is truncated.
var quotedTextPattern = regexp.MustCompile(`(?s)"(?:[^"\\]|\\.)*"?`)

// RedactQuotedText makes an error's text fit for a caller without any right. Errors print keys, values and
// client IDs with %q, and so do the marker files of earlier releases. The log has the whole text.
func RedactQuotedText(text string) string {
	return quotedTextPattern.ReplaceAllString(text, "[redacted]")
}
