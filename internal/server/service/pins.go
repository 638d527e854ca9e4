package service

import (
	"crypto/x509"
	"slices"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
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

// planPinWrites completes request, which is the change of a principal. Below cluster version 3 the leader
// cannot keep a lagging node from accepting a pinned certificate by its common name, so a pin that overrides one is refused.
func (s *Service) planPinWrites(call *Call, request *transaction.Request, previous *access.Principal, change *PrincipalChange) *Error {
	var previousRecord *access.Record
	if previous != nil {
		previousRecord = &previous.Record
	}
	for _, hash := range access.ListNewPins(previousRecord, &change.Record) {
		if !s.hasClusterVersion3(call) && s.mayOverrideCommonName(hash, change) {
			if failure := s.requireClusterVersion3(call, "a pin of a certificate whose common name may belong to another principal"); failure != nil {
				return failure
			}
		}
	}
	if s.hasClusterVersion3(call) {
		access.AddPinWrites(request, previousRecord, &change.Record)
	}
	return nil
}

// mayOverrideCommonName considers every common name if change does not include the certificate with hash.
func (s *Service) mayOverrideCommonName(hash string, change *PrincipalChange) bool {
	var certificate *x509.Certificate
	if index := slices.IndexFunc(change.Certificates, func(encoded []byte) bool { return access.ComputeHash(encoded) == hash }); index >= 0 {
		certificate, _ = x509.ParseCertificate(change.Certificates[index])
	}
	return slices.ContainsFunc(s.principals.ListPrincipals(), func(other *access.Principal) bool {
		return other.Name != change.Name && slices.ContainsFunc(other.Credentials, func(credential access.Credential) bool {
			return credential.CommonName != "" && (certificate == nil || credential.CommonName == certificate.Subject.CommonName)
		})
	})
}
