package transaction

import (
	"bytes"
	"slices"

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
	// ImportClient is the hash of an imported file. It is scoped to its principal, but to no ledger.
	ImportClient
	// IdempotencyKeyClient is the hash of an idempotency key. It has one request, and is scoped to its principal.
	IdempotencyKeyClient
)

const (
	// ClientKeySeparator lies between the principal and the client ID in a key of the request table.
	ClientKeySeparator = "\x00"

	// legacySessionSuffix has the form of a session's hash, but no client can find a secret for it.
	legacySessionSuffix = ledger.SessionMarker + "00000000000000000000000000000000"

	importPrefix     = "import."
	importHashDigits = 24
	tagBytes         = len("@12345678")
)

// ClassifyClientID returns the kind of a request's client ID, and the part of it that names the client.
func ClassifyClientID(clientID []byte) (_ ClientKind, name []byte) {
	untagged := cutClientTag(clientID)
	unindexed, _ := cutClientIndex(untagged)
	switch {
	// Below cluster version 3, an entry node adds an index to a session.
	case hasHashSuffix(unindexed, ledger.SessionMarker, ledger.HashedIDDigits):
		return SessionClient, unindexed
	case hasHashSuffix(clientID, ledger.IdempotencyKeyMarker, ledger.HashedIDDigits):
		return IdempotencyKeyClient, clientID
	case len(untagged) == len(importPrefix)+importHashDigits && hasHashSuffix(untagged, importPrefix, importHashDigits):
		return ImportClient, untagged
	}
	return ChosenClient, clientID
}

// AppendClientKey appends the request table's key for the client of a request.
// A principal is UTF-8 without NUL, so no two principals share a key.
func AppendClientKey(buffer []byte, version ledger.ClusterVersion, principal, clientID []byte) []byte {
	if version >= ledger.ClusterVersion3 && !bytes.HasPrefix(principal, []byte(ClaimPrincipal)) {
		var kind ClientKind
		if kind, clientID = ClassifyClientID(clientID); kind == SessionClient {
			principal = nil
		}
	}
	return append(append(append(buffer, principal...), ClientKeySeparator...), clientID...)
}

// SplitLegacyOutboxID parses the client ID of an entry that release 0.2.0 appended: the random ID of its opening, a dot, an
// index and an optional tag. A chosen ID can have that form too, so only the sender can state that a request is such an entry.
func SplitLegacyOutboxID(clientID []byte) (opening, tag []byte, isValid bool) {
	untagged := cutClientTag(clientID)
	opening, isValid = cutClientIndex(untagged)
	return opening, clientID[len(untagged):], isValid
}

// MayBeUnconvertedEntry reports whether a request can be the entry of a 0.2.0 outbox from a node that has not applied the
// upgrade to cluster version 3. A node that has applied it states the origin of every acceptable ID of this form.
func MayBeUnconvertedEntry(clientID []byte, origin Origin) bool {
	_, tag, isValid := SplitLegacyOutboxID(clientID)
	return origin == OriginUnstated && isValid && len(tag) > 0
}

// AppendLegacySessionID appends the session that holds the entries of such an opening from cluster version 3 on.
func AppendLegacySessionID(buffer, opening []byte) []byte {
	return append(append(buffer, opening...), legacySessionSuffix...)
}

// IsLegacySessionKey reports whether a result of AppendClientKey is that of such a session.
func IsLegacySessionKey(key []byte) bool {
	return bytes.HasSuffix(key, []byte(legacySessionSuffix)) && key[0] == ClientKeySeparator[0]
}

// GetDecisionClient returns Decision.Client for a result of AppendClientKey. That of a
// legacy session starts with the sender, since the request table keeps other principals from expiring its numbers.
func GetDecisionClient(principal, key []byte) []byte {
	if IsLegacySessionKey(key) {
		return slices.Concat(principal, key)
	}
	return key
}

// SplitLegacyDecisionClient returns the arguments of GetDecisionClient for a legacy session.
func SplitLegacyDecisionClient(client []byte) (principal, key []byte, isLegacy bool) {
	if !bytes.HasSuffix(client, []byte(legacySessionSuffix)) {
		return nil, nil, false
	}
	principal, _, isLegacy = bytes.Cut(client, []byte(ClientKeySeparator))
	return principal, client[len(principal):], isLegacy
}

func cutClientTag(clientID []byte) []byte {
	if offset := len(clientID) - tagBytes; offset >= 0 && clientID[offset] == '@' && isHexadecimal(clientID[offset+1:]) {
		return clientID[:offset]
	}
	return clientID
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

// isHexadecimal has no branch per digit, since random digits would defeat its prediction.
func isHexadecimal(text []byte) bool {
	const lowercaseDigits = 0x3ff | 0x3f<<('a'-'0')
	allDigits := uint64(1)
	for _, character := range text {
		allDigits &= lowercaseDigits >> (character - '0')
	}
	return allDigits != 0
}
