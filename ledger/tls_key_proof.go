package ledger

import (
	"fmt"

	"golang.org/x/mod/sumdb/note"
)

// formatTLSKeyText differs from every other signed text in its first line. A signing key belongs to one member of one ledger.
func formatTLSKeyText(keyHash Hash) []byte {
	return fmt.Appendf(nil, "ledgerkv TLS key\n%s\n", keyHash)
}

// SignTLSKey states that the member holds the TLS key whose SubjectPublicKeyInfo has the SHA-256 keyHash.
func (s *Signer) SignTLSKey(keyHash Hash) []byte {
	return s.signText(formatTLSKeyText(keyHash))
}

// VerifyTLSKey reports whether signature is the member's result of SignTLSKey. It is false if PublicKey is empty or invalid.
func (m Member) VerifyTLSKey(keyHash Hash, signature []byte) bool {
	verifier, err := note.NewVerifier(m.PublicKey)
	return err == nil && verifier.Verify(formatTLSKeyText(keyHash), signature)
}
