//go:build process

package tests

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuditCompareFailsIfAVoterHasNotAttested(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	c, _ := startArchivingCluster(t, location)
	stopped := c.Nodes[2]
	require.NoError(t, stopped.Kill())
	archivedVersion := c.getArchiveStatus(c.Nodes[0]).ArchivedVersion
	waitUntil(c.ctx, t, "more chunks are archived", func() bool {
		c.writeKeys(1)
		return c.getArchiveStatus(c.Nodes[0]).ArchivedVersion > archivedVersion+20
	})
	arguments := []string{"audit", "compare", "--archive", location, "--trust", c.TrustPath}
	output := runWithInput(c.ctx, t, 1, nil, arguments...)
	require.Contains(t, output, "voter 3 has not attested")
	require.NotContains(t, output, "ok:")
	require.NotRegexp(t, "voter [12] has not", output)
	require.Regexp(t, `^{"ok":false,.*"missing":\[{"node_id":3,`, runWithInput(c.ctx, t, 1, nil, append(arguments, "--json")...))
	require.Contains(t, runCommand(c.ctx, t, append(arguments, "--allow-missing-attestations")...), "voter 3 has not attested")
}
