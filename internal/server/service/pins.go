package service

import (
	"crypto/x509"
	"slices"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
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

// supersedeCommonNameHolders follows the commit of change as pinID. It writes the unchanged record of each principal whose common name a pin overrides.
// A node that lacks the pin still authenticates the certificate as that principal, and the leader refuses its writes only after a write of that record.
func (s *Service) supersedeCommonNameHolders(call *Call, change *PrincipalChange, pinID ledger.TransactionID) *Error {
	for _, encoded := range change.Certificates {
		certificate, err := x509.ParseCertificate(encoded)
		if err != nil || !slices.Contains(change.Credentials, access.Credential{CertificateSHA256: access.ComputeHash(encoded)}) {
			continue
		}
		if failure := s.supersedeHolder(call, access.Credential{CommonName: certificate.Subject.CommonName}, change.Name, pinID); failure != nil {
			return NewError(CodeTimeout, "transaction %s pinned the certificate, but a lagging node may still accept it by its common name (%s); send the same request again", pinID, failure.Message)
		}
	}
	return nil
}

// supersedeHolder returns nil once no principal but pinnedName holds commonName in a record that precedes pinID.
func (s *Service) supersedeHolder(call *Call, commonName access.Credential, pinnedName string, pinID ledger.TransactionID) *Error {
	for call.Err() == nil {
		// The pin was conditional on this table's revision, so any change that the table lacks follows the pin.
		holder := s.principals.FindPrincipal(commonName)
		if holder == nil || holder.Name == pinnedName || holder.ID.Version > pinID.Version || !call.principal.CanManage(&holder.Record) {
			return nil
		}
		if requests := []transaction.Request{access.PlanRewrite(holder)}; s.attributeRequests(call.principal, requests) {
			if result := s.submitRequest(call, requests[0], false); result.Code != transaction.ConditionFailed && result.Code != transaction.PrincipalChanged {
				return getResultError(result)
			}
		}
		if failure := s.syncAdmin(call); failure != nil {
			return failure
		}
	}
	return s.ConvertError(call.Err())
}
