package service

import (
	"crypto/x509"
	"slices"

	"hubbard.example/ledgerkv/internal/model/access"
)

// checkPins keeps the admin of a prefix from pinning a certificate that a CA issued. A pin
// takes precedence over the common name, which may belong to a principal outside the prefix.
func (s *Service) checkPins(caller, previous *access.Principal, change *PrincipalChange) *Error {
	if caller.Allows(access.Admin, nil) {
		return nil
	}
	for index, credential := range change.Credentials {
		if credential.CertificateSHA256 == "" || previous != nil && slices.Contains(previous.Credentials, credential) {
			continue
		}
		if !slices.ContainsFunc(change.Certificates, func(encoded []byte) bool {
			return access.ComputeHash(encoded) == credential.CertificateSHA256 && s.isOnlyPinnable(encoded, change.Name)
		}) {
			return NewError(CodePermissionDenied, "credentials[%d]: without admin on every key, %q may pin only a self-signed certificate "+
				"that the request includes in certificates, and whose common name no other principal has", index, caller.Name)
		}
	}
	return nil
}

// isOnlyPinnable reports whether a certificate can authenticate no principal but name.
func (s *Service) isOnlyPinnable(encoded []byte, name string) bool {
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil || certificate.CheckSignature(certificate.SignatureAlgorithm, certificate.RawTBSCertificate, certificate.Signature) != nil {
		return false
	}
	// An operator may trust a self-signed certificate as its own CA.
	holder := s.principals.FindPrincipal(access.Credential{CommonName: certificate.Subject.CommonName})
	return holder == nil || holder.Name == name
}
