package ledger

import (
	"bytes"
	"fmt"
	"time"
)

const (
	// DatedClientLifetime is the time from its date for which a dated client ID can execute
	// requests. After it, a cluster forgets the client once it is inactive, and executes none.
	DatedClientLifetime = 30 * 24 * time.Hour

	clientDateMarker = "~t"
	clientDateDigits = 10
)

// FormatClientDate returns the text that dates a client ID which contains it.
func FormatClientDate(date time.Time) string {
	return fmt.Sprintf("%s%0*d", clientDateMarker, clientDateDigits, min(max(date.Unix(), 0), 9_999_999_999))
}

// ParseClientDate returns the date that follows the last marker in clientID, or reports false.
func ParseClientDate(clientID []byte) (Timestamp, bool) {
	index := bytes.LastIndex(clientID, []byte(clientDateMarker))
	if index < 0 {
		return 0, false
	}
	suffix := clientID[index+len(clientDateMarker):]
	if len(suffix)-len(bytes.TrimLeft(suffix, "0123456789")) != clientDateDigits {
		return 0, false
	}
	var seconds int64
	for _, digit := range suffix[:clientDateDigits] {
		seconds = 10*seconds + int64(digit-'0')
	}
	return Timestamp(seconds * time.Second.Microseconds()), true
}
