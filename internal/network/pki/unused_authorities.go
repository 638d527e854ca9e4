package pki

import (
	"crypto/x509"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

// ListUnusedAuthorities returns the subject of each CA in ca.crt that could issue a member's certificate, but issued
// neither this node's nor the one that a node of peerIDs last presented to a dial. It is nil while one of those is unknown.
// Release 0.1.0 needed the CAs of clients in that file.
func (i *Identity) ListUnusedAuthorities(peerIDs []ledger.NodeID) (subjects []string) {
	current := i.current.Load()
	used := slices.Clone(current.chain)
	for _, id := range peerIDs {
		chain, isKnown := i.peerChains.Load(id)
		if !isKnown {
			return nil
		}
		used = append(used, chain.([]*x509.Certificate)...)
	}
	// A chain ends at the first trusted CA, so ca.crt may also hold the issuers of that one, in any order.
	unused := slices.Clone(current.authorities)
	for index := 0; index < len(used); index++ {
		certificate := used[index]
		unused = slices.DeleteFunc(unused, func(authority *x509.Certificate) bool {
			isUsed := certificate.Equal(authority) || string(certificate.RawIssuer) == string(authority.RawSubject) && certificate.CheckSignatureFrom(authority) == nil
			if isUsed {
				used = append(used, authority)
			}
			return isUsed
		})
	}
	for _, authority := range unused {
		if canIssueMembers(authority) {
			subjects = append(subjects, authority.Subject.String())
		}
	}
	return subjects
}

func canIssueMembers(authority *x509.Certificate) bool {
	usages := authority.ExtKeyUsage
	return len(usages)+len(authority.UnknownExtKeyUsage) == 0 || slices.Contains(usages, x509.ExtKeyUsageAny) ||
		slices.Contains(usages, x509.ExtKeyUsageServerAuth) && slices.Contains(usages, x509.ExtKeyUsageClientAuth)
}
