package ledger

import (
	"crypto/sha256"
	"fmt"
)

// certificateTitle has a space, which no origin has, so that the signed text is no checkpoint.
const certificateTitle = "peer certificate v1"

func formatCertificateText(origin string, certificate []byte) []byte {
	return fmt.Appendf(nil, "%s\n%s\n%x\n", certificateTitle, origin, sha256.Sum256(certificate))
}

// SignCertificate returns the Ed25519 signature of the member's own TLS certificate, in DER.
func (s *Signer) SignCertificate(certificate []byte) []byte {
	return s.signText(formatCertificateText(s.origin, certificate))
}

// VerifyCertificateSignature reports whether id is a current voter, and signature is its result of SignCertificate.
func (v *Verifier) VerifyCertificateSignature(id NodeID, certificate, signature []byte) bool {
	return v.epochs[len(v.epochs)-1].verifySignature(id, formatCertificateText(v.origin, certificate), signature)
}
