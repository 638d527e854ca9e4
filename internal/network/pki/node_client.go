package pki

import (
	"crypto/tls"
	"fmt"
	"net/url"
	"slices"
)

// NewClientPortDialConfig accepts, at any address, a node of ledger ledgerID or, if that is empty, of any ledger under the members' CAs.
func (i *Identity) NewClientPortDialConfig(ledgerID string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// This disables the check of the host name. VerifyConnection checks the chain, with the current CAs, and the URI.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			namesLedger := func(uri *url.URL) bool {
				return uri.Scheme == nodeURIScheme && (ledgerID == "" || uri.Host == ledgerID)
			}
			if !slices.ContainsFunc(state.PeerCertificates[0].URIs, namesLedger) {
				return fmt.Errorf("%w: it has the URIs %.300q, expected a node of ledger %q", ErrUntrustedPeer, fmt.Sprint(state.PeerCertificates[0].URIs), ledgerID)
			}
			_, err := i.getMaterial().verifyMemberChain(state.PeerCertificates)
			return err
		},
	}
}
