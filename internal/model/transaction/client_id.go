package transaction

import (
	"bytes"

	"hubbard.example/ledgerkv/ledger"
)

// ClientKind is the kind of a client ID. It follows from the ID's form, so that the
// leader, and a restore that has only the record, derive the same key for the request table.
type ClientKind uint8

// The kinds of client IDs.
const (
	// ChosenClient is any other ID, such as gate-17. It can be guessed, so it is scoped to its principal.
	ChosenClient ClientKind = iota
	// SessionClient ends in the hash of a secret. No principal and no ledger scopes it.
	SessionClient
	// OutboxClient is the random ID of an entry that an outbox of release 0.2.0 appended. It is scoped like a session.
	OutboxClient
	// ImportClient is the hash of an imported file. It is scoped to its principal, but to no ledger.
	ImportClient
	// IdempotencyKeyClient is the hash of an idempotency key. It has one request, and is scoped to its principal.
	IdempotencyKeyClient
)

const (
	// ClientKeySeparator lies between the principal and the client ID in a key of the request table.
	ClientKeySeparator = "\x00"
	// minOutboxRequestNumber is below the time-based number of every outbox entry.
	minOutboxRequestNumber = 1 << 32

	importPrefix     = "import."
	importHashDigits = 24
	tagBytes         = len("@12345678")
	// The Go and the Python client of release 0.2.0 generate random parts of these lengths.
	base32RandomDigits, hexRandomDigits = 16, 20
)

// ClassifyClientID returns the kind of a request's client ID, and the part of it that names the client.
func ClassifyClientID(clientID []byte, number uint64) (_ ClientKind, name []byte) {
	untagged := clientID
	if offset := len(clientID) - tagBytes; offset >= 0 && clientID[offset] == '@' && isHexadecimal(clientID[offset+1:]) {
		untagged = clientID[:offset]
	}
	unindexed, hasIndex := cutClientIndex(untagged)
	switch {
	// Below cluster version 3, an entry node adds an index and a tag to a session.
	case hasHashSuffix(unindexed, ledger.SessionMarker, ledger.HashedIDDigits):
		return SessionClient, unindexed
	case hasHashSuffix(clientID, ledger.IdempotencyKeyMarker, ledger.HashedIDDigits):
		return IdempotencyKeyClient, clientID
	case len(untagged) == len(importPrefix)+importHashDigits && hasHashSuffix(untagged, importPrefix, importHashDigits):
		return ImportClient, untagged
	case hasIndex && number >= minOutboxRequestNumber && isRandomPart(unindexed[bytes.LastIndexByte(unindexed, '.')+1:]):
		return OutboxClient, untagged
	}
	return ChosenClient, clientID
}

// AppendClientKey appends the request table's key for the client of a request.
// A principal is UTF-8 without NUL, so no two principals share a key.
func AppendClientKey(buffer []byte, version ledger.ClusterVersion, principal, clientID []byte, number uint64) []byte {
	if version >= ledger.ClusterVersion3 && !bytes.HasPrefix(principal, []byte(ClaimPrincipal)) {
		var kind ClientKind
		if kind, clientID = ClassifyClientID(clientID, number); kind == SessionClient || kind == OutboxClient {
			principal = nil
		}
	}
	return append(append(append(buffer, principal...), ClientKeySeparator...), clientID...)
}

// cutClientIndex removes a dot and one or two digits from the end of clientID.
func cutClientIndex(clientID []byte) (_ []byte, found bool) {
	for offset := len(clientID) - 1; offset >= max(len(clientID)-len(".31"), 0); offset-- {
		if character := clientID[offset]; character == '.' && offset < len(clientID)-1 {
			return clientID[:offset], true
		} else if character < '0' || character > '9' {
			break
		}
	}
	return clientID, false
}

func hasHashSuffix(text []byte, marker string, digitCount int) bool {
	offset := len(text) - digitCount
	return offset >= len(marker) && string(text[offset-len(marker):offset]) == marker && isHexadecimal(text[offset:])
}

func isRandomPart(text []byte) bool {
	return len(text) == hexRandomDigits && isHexadecimal(text) ||
		len(text) == base32RandomDigits && len(bytes.TrimLeft(text, "abcdefghijklmnopqrstuvwxyz234567")) == 0
}

// isHexadecimal has no branch per digit, since random digits would defeat its prediction.
func isHexadecimal(text []byte) bool {
	const lowercaseDigits = 0x3ff | 0x3f<<('a'-'0')
	allDigits := uint64(1)
	for _, character := range text {
		allDigits &= lowercaseDigits >> (character - '0')
	}
	return allDigits != 0
}
