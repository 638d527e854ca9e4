//go:build process

package tests

import (
	"crypto/tls"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

func readFileContent(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func TestUpgradeIsNotFinalizedWhileAClientAuthorityCanIssueMembers(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true, Binary: getPreviousBinary(t)})
	authority, _, _ := writeAuthority(t, "terminals")
	path := filepath.Join(config.GetNodeDirectory(c.GetConfigDirectory(), 1), pki.AuthorityFileName)
	original := readFileContent(t, path)
	require.NoError(t, os.WriteFile(path, slices.Concat(original, authority.EncodeCertificates()), 0o600))
	replaceBinaries(ctx, t, c, binaryPath, c.Nodes...)
	require.Regexp(t, "CN=terminals.*client-ca.crt", runUpgradeCommand(ctx, t, c, 1, "finalize", "--dry-run"))
	admin, err := client.LoadCredentials(c.AdminDirectory)
	require.NoError(t, err)
	_, err = connectToCluster(t, admin).FinalizeUpgrade(ctx, ledger.MaxClusterVersion)
	require.ErrorContains(t, err, "client-ca.crt")

	require.NoError(t, os.WriteFile(path, original, 0o600))
	waitUntil(ctx, t, "the node has reread ca.crt", func() bool { return len(getStatus(ctx, t, c.Nodes[0]).UnusedAuthorities) == 0 })
	finalizeUpgrade(ctx, t, c)
}

func TestRemovedNodeKeepsItsPrincipalsAndGetsNoCertificate(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t, localcluster.Options{NodeCount: 3, UseTLS: true})
	removed, monitor := c.GetNode(3), filepath.Join(t.TempDir(), "monitor")
	outdatedDirectory := filepath.Join(t.TempDir(), "cluster")
	require.NoError(t, exec.Command("cp", "-a", c.GetConfigDirectory(), outdatedDirectory).Run())
	runCommand(c.ctx, t, "principal", "add", "monitor", "--output-dir", monitor, "--credentials", c.AdminDirectory)
	options, err := client.LoadCredentials(monitor)
	require.NoError(t, err)
	options.Endpoints, options.DisableDiscovery, options.AttemptTimeout = []string{removed.Endpoint}, true, testTimeout
	connection := connectToCluster(t, options)
	_, err = connection.GetStatus(c.ctx)
	require.NoError(t, err)
	c.runMember(0, "remove", "3")
	c.requireRemoved(removed)
	for _, directory := range []string{c.GetConfigDirectory(), outdatedDirectory} {
		waitUntil(c.ctx, t, "the renewal is refused", func() bool {
			output, _ := exec.Command(binaryPath, "renew-certificate", "--cluster-dir", directory, "--node=3").CombinedOutput()
			return strings.Contains(string(output), "node 3 was removed")
		})
	}

	require.NoError(t, removed.Terminate(c.ctx))
	require.NoError(t, removed.Start())
	waitUntil(c.ctx, t, "the node answers", func() bool {
		_, err = connection.GetNodeStatus(c.ctx, removed.Endpoint)
		return err == nil || strings.Contains(err.Error(), "credential")
	})
	require.NoError(t, err, "the restarted node knows the principal")
}

func TestNodeWithAnExpiredCertificateIsNotReady(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	directory := c.GetConfigDirectory()
	authority, err := pki.LoadAuthority(filepath.Join(directory, pki.AuthorityFileName), filepath.Join(directory, pki.AuthorityKeyFileName))
	require.NoError(t, err)
	options, err := client.LoadCredentials(c.AdminDirectory)
	require.NoError(t, err)
	options.TLSConfig.InsecureSkipVerify = true
	var wasExpired atomic.Bool
	options.TLSConfig.VerifyConnection = func(state tls.ConnectionState) error {
		wasExpired.Store(time.Now().After(state.PeerCertificates[0].NotAfter))
		return nil
	}
	options.DisableDiscovery = true
	connection := connectToCluster(t, options)
	// The node loads only a valid certificate, so a loaded machine may need a longer validity.
	var expiresAt time.Time
	validity := time.Second
	waitUntil(ctx, t, "the node presents an expired certificate", func() bool {
		requestedAt := time.Now()
		status, err := connection.GetNodeStatus(ctx, c.Nodes[0].Endpoint)
		if err == nil && wasExpired.Load() {
			require.False(t, status.Ready, "the node is ready with an expired certificate")
			require.Contains(t, status.Detail, "expired at")
			return true
		}
		if err == nil && requestedAt.After(expiresAt) {
			validity += 2 * time.Second
			pair, err := authority.IssueNodeCertificate(options.LedgerID, 1, nil, validity)
			require.NoError(t, err)
			for name, content := range map[string][]byte{pki.NodeCertificateFileName: pair.Certificate, pki.NodeKeyFileName: pair.Key} {
				require.NoError(t, os.WriteFile(filepath.Join(config.GetNodeDirectory(directory, 1), name), content, 0o600))
			}
			expiresAt = time.Now().Add(validity)
		}
		return false
	})
}

func TestInsecureNodeRefusesAnExposedSigningKey(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	require.NoError(t, os.Chmod(filepath.Join(config.GetNodeDirectory(c.GetConfigDirectory(), 1), config.SigningKeyFileName), 0o666))
	// The running node holds the ports, so the second process exits in any case.
	output := runFailingCommand(ctx, t, 1, "serve", "--config", config.GetConfigPath(c.GetConfigDirectory(), 1), "--data-dir", c.Nodes[0].DataDirectory)
	require.Contains(t, output, "holds a secret but has mode 0666")
}

const pythonTrustProgram = `
import pathlib, sys, time
from ledgerkv import Client, LedgerError, load_credentials
directory = pathlib.Path(sys.argv[1])
path = directory / "ca.crt"
issuer, other = path.read_text(), sys.argv[2]
path.write_text(other)
def call_until(client, is_accepted):
    for _ in range(300):
        try:
            client.put_value("key", b"value")
            if is_accepted:
                return
        except LedgerError as error:
            if not is_accepted and error.code == "untrusted_certificate":
                return
        time.sleep(0.1)
    sys.exit(f"no call has is_accepted={is_accepted}")
with Client(load_credentials(directory)) as client:
    call_until(client, False)
    (directory / "client.key").unlink()
    path.write_text(other + issuer)
    call_until(client, True)
    path.write_text(other)
    call_until(client, False)
`

func TestRunningPythonClientFollowsItsAuthorityFile(t *testing.T) {
	t.Parallel()
	credentials := filepath.Join(t.TempDir(), "gate")
	other, _, _ := writeAuthority(t, "other")
	program := getPythonCommand(t, "-c", pythonTrustProgram, credentials, string(other.EncodeCertificates()))
	ctx := newContext(t)
	c := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	runCommand(ctx, t, "principal", "add", "gate", "--grant=write", "--certificate", "--output-dir", credentials, "--credentials", c.AdminDirectory)
	output, err := exec.CommandContext(ctx, program[0], program[1:]...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
