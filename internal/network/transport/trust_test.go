package transport

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/ledger"
)

// Node 2 still trusts node 1, so only node 1 can end the streams of both directions.
func TestRemovalOfAnAuthorityEndsOpenStreams(t *testing.T) {
	kept, removed := newAuthority(t), newAuthority(t)
	pair, err := kept.IssueNodeCertificate(testLedgerID, 1, nil, time.Hour)
	require.NoError(t, err)
	directory := t.TempDir()
	writeFile := func(name string, content []byte) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	writeFile(pki.NodeCertificateFileName, pair.Certificate)
	writeFile(pki.NodeKeyFileName, pair.Key)
	writeFile(pki.AuthorityFileName, slices.Concat(kept.EncodeCertificates(), removed.EncodeCertificates()))
	firstOptions, secondOptions := newPairOptions(t)
	firstOptions.Identity, err = pki.LoadIdentity(directory, testLedgerID, 1, slog.Default())
	require.NoError(t, err)
	secondOptions.Identity = newIdentity(t, removed, testLedgerID, 2, kept)
	first, second := startPair(t, firstOptions, secondOptions)

	writeFile(pki.AuthorityFileName, kept.EncodeCertificates())
	firstOptions.Identity.ReloadFiles()
	waitUntil(t, "node 1 has closed the streams that it dialled", func() bool { return !first.IsConnected(2) })
	waitUntil(t, "node 1 has closed the streams that it accepted", func() bool { return !second.IsConnected(1) })
}

func TestClusterVersion1RefusesAnAuthorityThatNoMemberUses(t *testing.T) {
	members, clients := newAuthority(t), newAuthority(t)
	firstOptions, secondOptions := newSecuredPairOptions(t, members)
	secondOptions.Identity = newIdentity(t, members, testLedgerID, 2, clients)
	startPair(t, firstOptions, secondOptions)
	openStream := func(senderID ledger.NodeID) error {
		sender := startNode(t, Options{
			NodeID: senderID, LedgerID: testLedgerID, MinVersion: &memoryMinVersion{}, Listener: listenOnLoopback(t),
			Identity: newIdentity(t, clients, testLedgerID, senderID, members),
		})
		receiver := sender.newPeer(2, secondOptions.Listener.Addr().String())
		connection, err := sender.upgradeWithLimits(t.Context(), receiver, getStreamPath(cluster.DataStream), dialLimits{maxHandshakeTimeout, maxHandshakeTimeout})
		if err == nil {
			connection.Close()
		}
		return err
	}
	require.ErrorContains(t, openStream(1), "at a member's address", "a sender with the ID of a member")
	require.ErrorContains(t, openStream(9), "at a member's address", "a non-member")

	require.NoError(t, secondOptions.MinVersion.RaiseMinClusterVersion(ledger.ClusterVersion2))
	require.NoError(t, openStream(9), "the finalize step has checked ca.crt")
}

// The streams that node 2 has dialled stay open, so they do not show it the new certificate.
func TestClusterVersion1AcceptsAMemberThatWasRenewedByAnotherAuthority(t *testing.T) {
	previous, next := newAuthority(t), newAuthority(t)
	directory := t.TempDir()
	issueCertificate := func(issuer *pki.Authority) {
		pair, err := issuer.IssueNodeCertificate(testLedgerID, 1, nil, time.Hour)
		require.NoError(t, err)
		trusted := slices.Concat(previous.EncodeCertificates(), next.EncodeCertificates())
		for name, content := range map[string][]byte{pki.AuthorityFileName: trusted, pki.NodeCertificateFileName: pair.Certificate, pki.NodeKeyFileName: pair.Key} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		}
	}
	issueCertificate(previous)
	identity, err := pki.LoadIdentity(directory, testLedgerID, 1, slog.Default())
	require.NoError(t, err)
	firstOptions, secondOptions := newPairOptions(t)
	firstOptions.Identity, secondOptions.Identity = identity, newIdentity(t, previous, testLedgerID, 2, next)
	first, _ := startPair(t, firstOptions, secondOptions)

	issueCertificate(next)
	identity.ReloadFiles()
	response, err := first.Get(t.Context(), 2, "/data", nil)
	require.NoError(t, err, "the first request with the new certificate")
	require.NoError(t, response.Body.Close())
}
