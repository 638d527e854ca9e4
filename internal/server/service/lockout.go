package service

import (
	"crypto/x509"
	"time"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/network/pki"
)

// checkAdminAccess follows PlanChange, whose conditions fail if a principal that it reads has changed since.
func (s *Service) checkAdminAccess(call *Call, change *PrincipalChange) *Error {
	// The admin of a prefix changes no admin of every key, and checkPins keeps it from taking a certificate of one.
	if !call.principal.Allows(access.Admin, nil) {
		return nil
	}
	proofs := [][]access.Credential{call.Credentials[:]}
	for _, encoded := range change.Certificates {
		// "principal rotate --certificate" creates such a certificate, and replaces the credentials in one request.
		if certificate, err := x509.ParseCertificate(encoded); err == nil && pki.IsUsableSelfSigned(certificate, time.Now()) {
			proofs = append(proofs, []access.Credential{{CertificateSHA256: access.ComputeHash(encoded)}})
		}
	}
	if s.principals.KeepsAdminAccess(&change.Record, proofs...) {
		return nil
	}
	return NewError(CodePrincipalConflict, "the credential of this request would lose the right admin on every key, and no such admin would have a token; "+
		"first add the new credential or admin, and then send this change with that credential")
}
