package transport

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/network/pki"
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
