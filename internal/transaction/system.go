package transaction

// SystemKeyPrefix begins the keys that hold the cluster's own records. The byte
// never occurs in UTF-8, so no client can name such a key, and they sort last.
const SystemKeyPrefix = "\xff"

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
