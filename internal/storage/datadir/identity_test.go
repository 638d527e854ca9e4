package datadir_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

func newTestGenesis() *ledger.Genesis {
	return &ledger.Genesis{
		FormatVersion: 1, Name: "test", LedgerID: strings.Repeat("ab", 16), ChunkSizeBytes: 16384, SnapshotInterval: 100, Parent: &ledger.Parent{FirstTerm: 7},
	}
}

func TestChangedTrustFileIsRefused(t *testing.T) {
	directory := t.TempDir()
	// An earlier release wrote this file.
	require.NoError(t, os.WriteFile(filepath.Join(directory, datadir.IdentityFileName),
		[]byte(`{"format_version":1,"cluster_name":"test","ledger_id":"`+newTestGenesis().LedgerID+`","node_id":1}`), 0o600))
	identity := datadir.NewIdentityFile(directory, newTestGenesis(), 1)
	require.NoError(t, identity.CheckOrCreate())
	require.NoError(t, identity.RecordGenesis())
	identity = datadir.NewIdentityFile(directory, newTestGenesis(), 1)
	require.NoError(t, identity.CheckOrCreate())
	require.NoError(t, identity.RaiseMinClusterVersion(ledger.ClusterVersion2))

	for name, change := range map[string]func(*ledger.Genesis){
		"snapshot interval": func(g *ledger.Genesis) { g.SnapshotInterval = 900 },
		"chunk size":        func(g *ledger.Genesis) { g.ChunkSizeBytes = 36384 },
		"creation time":     func(g *ledger.Genesis) { g.CreatedAt++ },
		"parent":            func(g *ledger.Genesis) { g.Parent.FirstTerm-- },
	} {
		genesis := newTestGenesis()
		change(genesis)
		require.ErrorContains(t, datadir.NewIdentityFile(directory, genesis, 1).CheckOrCreate(), "trust.json has changed", name)
	}
}

func TestDamagedIdentityIsNotBlamedOnTheTrustFile(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, datadir.NewIdentityFile(directory, newTestGenesis(), 1).RecordGenesis())
	path := filepath.Join(directory, datadir.IdentityFileName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[bytes.Index(content, []byte(newTestGenesis().ComputeHash().String()))] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.ErrorContains(t, datadir.NewIdentityFile(directory, newTestGenesis(), 1).CheckOrCreate(), "its checksum does not match; if this is node 1's data directory, delete that file")
}

func TestFailedReadOfIdentityGivesNoAdviceToDelete(t *testing.T) {
	directory := t.TempDir()
	// A symbolic link to itself makes open fail for every user, as a lack of descriptors does.
	require.NoError(t, os.Symlink(datadir.IdentityFileName, filepath.Join(directory, datadir.IdentityFileName)))
	err := datadir.NewIdentityFile(directory, newTestGenesis(), 1).CheckOrCreate()
	require.ErrorIs(t, err, syscall.ELOOP)
	require.NotRegexp(t, `delete that file`, err.Error())
}
