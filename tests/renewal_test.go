//go:build process

package tests

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestRenewalWorksThroughAPromotion(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	unusedCredentials := filepath.Join(t.TempDir(), "anna")
	runCommand(ctx, t, "principal", "add", "anna", "--grant=admin", "--output-dir", unusedCredentials, "--credentials", cluster.AdminDirectory)
	standby := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
	renewCertificate := func(credentials string) string {
		command := exec.CommandContext(ctx, binaryPath, "renew-certificate", "--cluster-dir", standby.GetConfigDirectory(), "--node=1",
			"--ca-cert", filepath.Join(cluster.GetConfigDirectory(), pki.AuthorityFileName), "--ca-key", filepath.Join(cluster.GetConfigDirectory(), pki.AuthorityKeyFileName))
		command.Env = append(os.Environ(), "LEDGERKV_CREDENTIALS="+credentials)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "LEDGERKV_CREDENTIALS=%q: %s", credentials, output)
		return string(output)
	}
	for _, credentials := range []string{"", unusedCredentials} {
		require.Contains(t, renewCertificate(credentials), "directory of a standby")
	}
	switchToStandby(ctx, t, cluster, standby)
	for _, credentials := range []string{"", unusedCredentials} {
		require.NotContains(t, renewCertificate(credentials), "was not asked")
	}
	require.NoError(t, os.RemoveAll(filepath.Join(standby.GetConfigDirectory(), "admin", "token")))
	require.Contains(t, renewCertificate(unusedCredentials), "belong to another ledger")
}
