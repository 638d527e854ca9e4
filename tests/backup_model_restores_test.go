//go:build process

package tests

import (
	"cmp"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// requireNoPartialParent requires that a location without a completed backup of the ledger restores all that the ledger inherited, or nothing.
func (m *backupModel) requireNoPartialParent() {
	for _, location := range []string{m.location, cmp.Or(m.archiveLocation, m.location)} {
		if kept, err := m.tryDryRun("restore", location); err == nil && !m.isArchiveDamaged {
			require.GreaterOrEqual(m.t, kept.Parent.TransactionID.Version, m.loadGenesis().GetID().Version)
			require.True(m.t, m.matchesState(m.history, kept.Parent))
		}
	}
}

// restoreTwice writes to a restored ledger, abandons it, and restores the same backup again.
func (m *backupModel) restoreTwice() {
	if m.backUp(); m.backedUp == nil {
		return
	}
	source, kept := m.cluster, slices.Clone(m.history)
	m.replaceCluster([]string{"restore", m.location})
	m.writeKeys()
	abandoned := m.history[len(kept):]
	forEachNode(m.t, m.cluster.Nodes, (*localcluster.Node).Kill)
	m.cluster, m.history = source, kept
	m.replaceCluster([]string{"restore", m.location})
	connection := connectToCluster(m.t, m.cluster.GetClientOptions())
	for _, write := range abandoned {
		status, err := connection.GetTransactionStatus(m.ctx, write.id)
		require.NoError(m.t, err)
		require.EqualValues(m.t, "invalid", status, write.id)
	}
}

// restoreDuringBackup covers every point at which a run can be interrupted.
func (m *backupModel) restoreDuringBackup() {
	if m.backUp(); m.backedUp == nil || m.isArchiveDamaged {
		return
	}
	m.writeKeys()
	hasDamagedChunk := len(m.listDamagedChunkEnds(m.history.getLastVersion())) > 0
	backUpWithRestores(m.ctx, m.t, m.cluster, m.location, m.random.IntN(2) == 0, restore.Options{Target: restore.Target{AcceptMissingHistory: hasDamagedChunk}}, m.backedUp.getLastVersion())
	m.backedUp = slices.Clone(m.history)
	m.requireRestorable(m.history)
}

// isFirstSnapshotPending reports the true alarm that a ledger without its first records has until its archive holds a snapshot.
func (m *backupModel) isFirstSnapshotPending(alarms []string) bool {
	return !m.isArchiveDamaged && m.loadGenesis().GetFirstAvailableVersion() > 1 && len(alarms) == 1 && strings.Contains(alarms[0], "a restore needs a signed snapshot")
}
