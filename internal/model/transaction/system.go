package transaction

import "hubbard.example/ledgerkv/ledger"

// SystemKeyPrefix sorts after every client's key.
const SystemKeyPrefix = ledger.SystemKeyPrefix

// PrincipalKeyPrefix, followed by a name, is the key of that principal's record.
const PrincipalKeyPrefix = SystemKeyPrefix + "principal/"

// PrincipalRevisionKey is written, with the principal's name, by every change of a
// principal. A condition on it serializes the changes.
const PrincipalRevisionKey = SystemKeyPrefix + "principals"

// PinKeyPrefix, followed by the hexadecimal SHA-256 of a pinned certificate, is the key whose value
// names its principal. From cluster version 3 on, the transaction that pins the certificate writes it.
const PinKeyPrefix = SystemKeyPrefix + "pin/"

// Credential tells the leader how the entry node authenticated a request.
type Credential struct {
	// IsStated is false until the entry node knows that the cluster version is at least 3.
	IsStated bool
	// CertificateSHA256 is empty unless only the common name of that certificate belongs to the principal.
	CertificateSHA256 string
}

// IsSystemKey reports whether a key, or every key with this prefix, is a system key.
func IsSystemKey[Key ~string | ~[]byte](key Key) bool {
	return len(key) > 0 && key[0] == SystemKeyPrefix[0]
}

// GetPrincipalKey returns the key of a principal's record.
func GetPrincipalKey[Name ~string | ~[]byte](name Name) []byte {
	return append([]byte(PrincipalKeyPrefix), name...)
}

// GetPinKey returns the key of a pinned certificate.
func GetPinKey(certificateSHA256 string) []byte {
	return []byte(PinKeyPrefix + certificateSHA256)
}
