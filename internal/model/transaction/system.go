package transaction

import "hubbard.example/ledgerkv/ledger"

// SystemKeyPrefix sorts after every client's key.
const SystemKeyPrefix = ledger.SystemKeyPrefix

// PrincipalKeyPrefix, followed by a name, is the key of that principal's record.
const PrincipalKeyPrefix = SystemKeyPrefix + "principal/"

// IsSystemKey reports whether a key, or every key with this prefix, is a system key.
func IsSystemKey[Key ~string | ~[]byte](key Key) bool {
	return len(key) > 0 && key[0] == SystemKeyPrefix[0]
}

// GetPrincipalKey returns the key of a principal's record.
func GetPrincipalKey[Name ~string | ~[]byte](name Name) []byte {
	return append([]byte(PrincipalKeyPrefix), name...)
}
