package ledger

import (
	"crypto/sha256"
	"encoding/hex"
)

const (
	// SessionMarker precedes the hash of a session's secret in a client ID.
	SessionMarker = "~s"
	// IdempotencyKeyMarker precedes the hash of an idempotency key in a client ID.
	IdempotencyKeyMarker = "~k"
	// HashedIDDigits hexadecimal digits follow either marker.
	HashedIDDigits = 32
)

// AppendHashedID appends marker and the start of the SHA-256 hash of text.
func AppendHashedID(buffer []byte, marker string, text []byte) []byte {
	hash := sha256.Sum256(text)
	return hex.AppendEncode(append(buffer, marker...), hash[:HashedIDDigits/2])
}

// FormatSessionID returns the client ID under which records show the session with that label and secret.
func FormatSessionID(label, secret string) string {
	return string(AppendHashedID([]byte(label), SessionMarker, []byte(secret)))
}
