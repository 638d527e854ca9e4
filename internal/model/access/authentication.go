package access

import (
	"context"
	"slices"
)

// Authentication is a principal, together with how a request's credential resolved to it. A certificate
// that resolved by its common name stops doing so once it is pinned, although that principal has not changed.
type Authentication struct {
	Principal *Principal
	// CertificateSHA256 is empty unless only the certificate's common name belongs to Principal.
	CertificateSHA256 string
	table             *Table
}

// NewAuthentication describes principal, which table returned for the credentials presented and commonName.
func NewAuthentication(table *Table, principal *Principal, presented, commonName Credential) Authentication {
	if table == nil || commonName.CommonName == "" || slices.Contains(principal.Credentials, presented) {
		return Authentication{Principal: principal}
	}
	return Authentication{principal, presented.CertificateSHA256, table}
}

// IsSuperseded reports whether the principal has changed, or the credential now resolves to another.
// It is set before the node shows any state at or after that change.
func (a Authentication) IsSuperseded() bool {
	return a.Principal.IsSuperseded() || a.table != nil && a.table.FindPrincipal(Credential{CertificateSHA256: a.CertificateSHA256}) != nil
}

// NewSupersededSignal returns a channel that is closed once IsSuperseded is true. The caller calls stop when it no longer waits.
func (a Authentication) NewSupersededSignal() (signal <-chan struct{}, stop func()) {
	if a.table == nil {
		return a.Principal.superseded, func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		for changed := a.table.getChangeSignal(); ctx.Err() == nil && !a.IsSuperseded(); {
			select {
			case <-changed:
				changed = a.table.getChangeSignal()
			case <-ctx.Done():
			}
		}
	}()
	return ctx.Done(), cancel
}
