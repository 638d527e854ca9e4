//go:build process

package tests

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestAuditWithTrustFileNeedsNoArchiveDescription(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, Archive: config.ArchiveOptions{Location: location}})
	putArchivedValue(ctx, t, cluster, cluster.Nodes[0], "key")
	descriptionPath := filepath.Join(location, getStatus(ctx, t, cluster.Nodes[0]).LedgerID, "archive.json")
	require.NoError(t, cluster.Stop(ctx))
	runAudits := func() (outputs []string) {
		for _, command := range []string{"verify", "export"} {
			outputs = append(outputs, runCommand(ctx, t, "audit", command, "--archive", location, "--trust", cluster.TrustPath))
		}
		return outputs
	}
	expected := runAudits()
	for _, kind := range []damageKind{damageInvert, damageTruncate, damageDelete} {
		damageFile(t, kind, descriptionPath, descriptionPath, 0)
		require.Equal(t, expected, runAudits(), kind)
		require.Contains(t, runFailingCommand(ctx, t, 1, "audit", "export", "--archive", location), "archive.json", kind)
	}
	require.Contains(t, runFailingCommand(ctx, t, 2, "audit", "verify", "--archive", t.TempDir(), "--trust", cluster.TrustPath), "holds nothing")
}
