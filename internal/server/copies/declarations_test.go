package copies

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/server/peerset"
	"hubbard.example/ledgerkv/internal/storage/archiver"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

func TestDeclarationCoversDetachedFiles(t *testing.T) {
	holding := chunkstore.Holding{
		FirstVersion: 500, Detached: []chunkstore.VersionRange{{First: 10, Last: 20}}, PossiblyDetached: []chunkstore.VersionRange{{First: 21, Last: 90}},
	}
	for acceptedLoss, expected := range map[ledger.Version]ledger.Version{0: 10, 19: 10, 20: 21, 90: 500} {
		require.Equal(t, expected, getFirstFileVersion(holding, acceptedLoss), "first held version with accept_loss_through=%d", acceptedLoss)
	}
}

func TestDeclarationsFromBeforeARestoreAreIgnored(t *testing.T) {
	restored := &ledger.Genesis{Parent: &ledger.Parent{Genesis: &ledger.Genesis{}, TransactionID: ledger.TransactionID{Term: 2, Version: 1000}, FirstTerm: 3}}
	n := &Service{Config: &config.Config{Genesis: restored}, Logger: slog.New(slog.DiscardHandler)}
	members, firstAvailable := &ledger.Membership{}, n.Config.Genesis.GetFirstAvailableVersion()
	declare := func(version, first ledger.Version) ledger.Version {
		n.ApplyDeclarations([]transaction.Item{{
			Key: []byte(membership.HeldVersionsKey), Value: membership.HeldVersions{1: first}.Encode(), ID: ledger.TransactionID{Term: 2, Version: version},
		}})
		return n.getFirstHeldVersion(members, 1)
	}
	require.Equal(t, firstAvailable, declare(900, 800), "the declaration of another disk applies")
	require.Equal(t, ledger.Version(900), n.getDeclarations().id.Version, "version that the next declaration replaces")
	require.Equal(t, ledger.Version(1500), declare(2000, 1500))
	require.Equal(t, ledger.Version(1500), declare(1900, 1700), "a replica that reopens at an earlier version brings an old declaration back")
}

func TestOnlyALostMemberGivesUpAnAcceptedLoss(t *testing.T) {
	g := (&Service{Config: &config.Config{Genesis: &ledger.Genesis{}}, Peers: new(peerset.Set)}).NewGuard(new(instance.Instance))
	g.Archiver = archiver.NewArchiver(archiver.Options{Genesis: g.Config.Genesis, AcceptedLossVersion: 100, FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)})
	g.unreachableSince.Store(ledger.NodeID(2), time.Now().Add(time.Hour))
	g.unreachableSince.Store(ledger.NodeID(3), time.Now().Add(-membership.SilentMemberTimeout))
	for id, expected := range map[ledger.NodeID]ledger.Version{1: 1, 2: 1, 3: 101} {
		require.Equal(t, expected, g.newMember(id, g.isLost).GetFirstVersion(), "first version that the silent node %d may hold", id)
	}
}

func TestPendingDeclarationStaysUntilAPeerConfirmsIt(t *testing.T) {
	var pending pendingDeclaration
	var requested []ledger.Version
	commit := func(isConfirmed bool, concurrentVersion ledger.Version) {
		pending.commitVersion(func(first ledger.Version) bool {
			requested = append(requested, first)
			pending.lowerVersion(concurrentVersion)
			return isConfirmed
		})
	}
	pending.lowerVersion(50)
	commit(false, 90)
	commit(true, 20)
	commit(true, 90)
	commit(true, 90)
	require.Equal(t, []ledger.Version{50, 50, 20}, requested, "requested declarations")
}

func TestVoterThatCopiesWithoutALeaderKeepsItsDeclarationPending(t *testing.T) {
	nodeConfig := &config.Config{NodeID: 1, Genesis: &ledger.Genesis{}, KnownMembership: rejoin.KnownMembership{Current: &ledger.Membership{Nodes: []ledger.Node{{Member: ledger.Member{ID: 1}}}}}}
	n := &Service{Config: nodeConfig, Peers: peerset.New(nodeConfig, nil, nil)}
	require.NoError(t, n.DeclareThroughPeer(t.Context(), 70))
	require.Equal(t, uint64(70), n.pendingDeclaration.version.Load(), "pending version")
}
