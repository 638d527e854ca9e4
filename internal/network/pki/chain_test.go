package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func createAuthority(t *testing.T, name string, validity time.Duration, usages ...x509.ExtKeyUsage) *Authority {
	pair, err := createKeyPair(&x509.Certificate{
		Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign, ExtKeyUsage: usages,
	}, validity, nil)
	require.NoError(t, err)
	authority, err := parseAuthority(pair)
	require.NoError(t, err)
	return authority
}

func loadTestIdentity(t *testing.T, issuer *Authority, others ...*Authority) *Identity {
	pair, err := issuer.IssueNodeCertificate("ab", 1, nil, DefaultValidity)
	require.NoError(t, err)
	directory, trusted := t.TempDir(), issuer.EncodeCertificates()
	for _, other := range others {
		trusted = append(trusted, other.EncodeCertificates()...)
	}
	for name, content := range map[string][]byte{AuthorityFileName: trusted, NodeCertificateFileName: pair.Certificate, NodeKeyFileName: pair.Key} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	identity, err := LoadIdentity(directory, "ab", 1, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return identity
}

func TestChainEndsWithItsAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expiring := createAuthority(t, "clients", time.Minute)
		identity := loadTestIdentity(t, createAuthority(t, "members", time.Hour), expiring)
		pair, err := expiring.IssueClientCertificate("gate", DefaultValidity)
		require.NoError(t, err)
		presented, err := parseCertificates(pair.Certificate)
		require.NoError(t, err)
		chain := identity.NewClientChain(presented)
		require.NoError(t, chain.Check())
		require.True(t, chain.IsCached())
		require.Equal(t, time.Hour, time.Until(identity.GetExpiry()))

		result, done := make(chan error, 1), make(chan struct{})
		defer close(done)
		go func() { result <- chain.WaitUntilUntrusted(done) }()
		time.Sleep(time.Minute + maxExpiryDelay)
		require.ErrorContains(t, chain.Check(), "expired")
		require.ErrorContains(t, <-result, "expired")
	})
}

func TestUnusedAuthoritiesAreThoseThatCouldIssueAMember(t *testing.T) {
	site := createAuthority(t, "other site", time.Hour)
	identity := loadTestIdentity(t, createAuthority(t, "members", time.Hour), site,
		createAuthority(t, "devices", time.Hour), createAuthority(t, "limited", time.Hour, x509.ExtKeyUsageClientAuth))
	require.Equal(t, []string{"CN=other site", "CN=devices"}, identity.ListUnusedAuthorities(nil))
	require.Empty(t, identity.ListUnusedAuthorities([]ledger.NodeID{2}))
	identity.peerChains.Store(ledger.NodeID(2), site.certificates)
	require.Equal(t, []string{"CN=devices"}, identity.ListUnusedAuthorities([]ledger.NodeID{2}))
}
