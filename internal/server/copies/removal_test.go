package copies

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/storage/archiver"
	"hubbard.example/ledgerkv/ledger"
)

func TestUndeclaredLearnerMayHoldEveryChunkBeforeClusterVersion3(t *testing.T) {
	members := &ledger.Membership{Nodes: []ledger.Node{{Member: ledger.Member{ID: 1}}, {Member: ledger.Member{ID: 2}, IsLearner: true}}}
	for version, expected := range map[ledger.ClusterVersion]ledger.Version{ledger.ClusterVersion2: 1, ledger.ClusterVersion3: membership.NoHeldVersion} {
		s := &Service{Config: &config.Config{Genesis: &ledger.Genesis{}}}
		var status replica.Status
		status.Membership, status.ClusterVersion = members, version
		require.Equal(t, expected, s.getFirstPossibleVersion(status, 2), "first version of a silent learner at cluster version %d", version)
	}
}

func TestOldDiskMayHoldEveryChunkAfterAnAcceptedLoss(t *testing.T) {
	g := (&Service{Config: &config.Config{Genesis: &ledger.Genesis{}}}).NewGuard(new(instance.Instance))
	g.Archiver = archiver.NewArchiver(archiver.Options{Genesis: g.Config.Genesis, AcceptedLossVersion: 100, FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)})
	for declared, expected := range map[ledger.Version]ledger.Version{50: 50, 5000: 101, membership.NoHeldVersion: membership.NoHeldVersion} {
		member := g.includeOldDisks(catchup.Member{GetFirstVersion: func() ledger.Version { return declared }})
		require.Equal(t, expected, member.GetFirstVersion(), "first version of a member that declared %d", declared)
	}
}

func TestReplacedVoterMayHoldTheChunksBeforeItsDeclaration(t *testing.T) {
	g := (&Service{Config: &config.Config{Genesis: &ledger.Genesis{}}}).NewGuard(new(instance.Instance))
	g.Archiver = archiver.NewArchiver(archiver.Options{Genesis: g.Config.Genesis, AcceptedLossVersion: 100, FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)})
	var status replica.Status
	status.Membership, status.ClusterVersion = &ledger.Membership{Nodes: []ledger.Node{{Member: ledger.Member{ID: 1}}}}, ledger.ClusterVersion3
	for declared, expected := range map[ledger.Version]ledger.Version{101: 0, 5000: 4999} {
		g.declarations.Store(&declarations{held: membership.HeldVersions{1: declared}})
		require.Equal(t, expected, g.findLastUndeclaredVersion(status, 1), "last undeclared version of a voter that declared %d", declared)
	}
}
