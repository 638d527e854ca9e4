//go:build process

package tests

import (
	"context"
	"crypto/tls"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// writeAuthority creates a CA in a new directory, and returns it with its --ca-cert and --ca-key flags.
func writeAuthority(t *testing.T, name string) (authority *pki.Authority, certificatePath string, flags []string) {
	authority, key, err := pki.NewAuthority(name)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(path, append(authority.EncodeCertificates(), key...), 0o600))
	return authority, path, []string{"--ca-cert", path, "--ca-key", path}
}

// requireCertificateAccepted requires that every node takes a certificate of authority for the principal scanner.
func (c *changingCluster) requireCertificateAccepted(authority *pki.Authority) {
	pair, err := authority.IssueClientCertificate("scanner-1", time.Hour)
	require.NoError(c.t, err)
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	require.NoError(c.t, err)
	admin, err := client.LoadCredentials(c.AdminDirectory)
	require.NoError(c.t, err)
	for _, node := range c.Nodes {
		tlsConfig := &tls.Config{RootCAs: admin.TLSConfig.RootCAs, Certificates: []tls.Certificate{certificate}}
		_, err := connectToCluster(c.t, client.Options{Endpoints: []string{node.Endpoint}, DisableDiscovery: true, TLSConfig: tlsConfig, Timeout: testTimeout}).Put(c.ctx, "key", nil)
		require.NoError(c.t, err, "node %d", node.ID)
	}
}

func TestClientAuthoritySurvivesEveryProcedure(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t, localcluster.Options{NodeCount: 1, UseTLS: true})
	authority, path, _ := writeAuthority(t, "terminals")
	renew := []string{"renew-certificate", "--cluster-dir", c.GetConfigDirectory(), "--node=1"}
	runCommand(c.ctx, t, append(renew, "--client-ca", path)...)
	runCommand(c.ctx, t, renew...)
	runCommand(c.ctx, t, "principal", "add", "scanner", "--common-name=scanner-1", "--grant=write", "--credentials", c.AdminDirectory)
	c.addNode(1)
	c.requireRemoved(c.Nodes[0])
	c.requireCertificateAccepted(authority)

	location := t.TempDir()
	runCommand(c.ctx, t, listBackupArguments(c.Cluster, location)...)
	require.Regexp(t, `Warning: .*"scanner".*--client-ca`, runCommand(c.ctx, t, listDryRunArguments(t, c.Cluster, "restore", location)...))
	c.Cluster, _ = startChildCluster(c.ctx, t, c.Cluster, 1, "restore", location)
	c.addNode(0)
	c.requireVoters()
	c.requireCertificateAccepted(authority)

	require.NoError(t, c.Stop(c.ctx))
	c.Cluster, _ = startChildCluster(c.ctx, t, c.Cluster, 1, "recover", c.Nodes[0].DataDirectory, c.Nodes[1].DataDirectory)
	c.requireCertificateAccepted(authority)
}

func TestMemberIsReplacedAfterAChangeOfAuthority(t *testing.T) {
	t.Parallel()
	c := startChangingCluster(t, localcluster.Options{NodeCount: 3, UseTLS: true})
	outdatedDirectory := filepath.Join(t.TempDir(), "cluster")
	require.NoError(t, exec.Command("cp", "-a", c.GetConfigDirectory(), outdatedDirectory).Run())
	authority, path, authorityFlags := writeAuthority(t, "operator")
	trustedPaths, err := filepath.Glob(filepath.Join(c.GetConfigDirectory(), "*", pki.AuthorityFileName))
	require.NoError(t, err)
	for _, trustedPath := range trustedPaths {
		require.NoError(t, os.WriteFile(trustedPath, authority.EncodeCertificates(), 0o600))
	}
	runCommand(c.ctx, t, append([]string{"renew-certificate", "--cluster-dir", c.GetConfigDirectory(), "--node=1,2,3", "--skip-member-check"}, authorityFlags...)...)
	for _, node := range c.Nodes {
		waitUntil(c.ctx, t, "the node presents the new certificate", func() bool {
			return exec.Command(binaryPath, "principal", "whoami", "--credentials", c.AdminDirectory, "--endpoints", node.Endpoint).Run() == nil
		})
	}

	addresses, release, err := localcluster.ReserveAddresses(2)
	require.NoError(t, err)
	defer release()
	for directory, expected := range map[string]string{c.GetConfigDirectory(): "which the nodes' ca.crt lacks", outdatedDirectory: "node 4 could not join"} {
		output := runFailingCommand(c.ctx, t, 1, "member", "replace", "3", "--cluster-dir", directory, "--ca-file", path, "--peer-address", addresses[0], "--client-address", addresses[1])
		require.Contains(t, output, expected)
		require.NoDirExists(t, config.GetNodeDirectory(directory, 4))
	}

	for _, name := range []string{pki.AuthorityFileName, pki.AuthorityKeyFileName} {
		require.NoError(t, exec.Command("cp", path, filepath.Join(c.GetConfigDirectory(), name)).Run())
	}
	c.addNode(3)
	require.NoError(t, c.DiscardNode(c.GetNode(3)))
	c.requireVoters()
}

func TestClusterDirectoryWorksWithoutTheNodeKeys(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	directory := filepath.Join(t.TempDir(), "cluster")
	require.NoError(t, exec.Command("cp", "-a", cluster.GetConfigDirectory(), directory).Run())
	runWithoutKeys := func(arguments ...string) {
		paths, err := filepath.Glob(filepath.Join(directory, "node-*", "*.key"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
		runCommand(ctx, t, append(arguments, "--cluster-dir", directory)...)
	}
	addresses, release, err := localcluster.ReserveAddresses(2)
	require.NoError(t, err)
	defer release()

	runWithoutKeys("renew-certificate", "--node=1")
	runWithoutKeys("member", "add", "--peer-address", addresses[0], "--client-address", addresses[1])
	runWithoutKeys("member", "remove", "2")

	admin, err := client.LoadCredentials(filepath.Join(directory, "admin"))
	require.NoError(t, err)
	require.Equal(t, cluster.GetEndpoints(), admin.Endpoints)
}

// startRestoredCluster also returns the credentials directory of a principal that predates
// the restore. Unlike the new admin, it needs the ledger's tag in its client IDs.
func startRestoredCluster(ctx context.Context, t *testing.T) (*localcluster.Cluster, string) {
	parent, location, gate := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true}), t.TempDir(), t.TempDir()
	token := runCommand(ctx, t, "principal", "add", "gate", "--grant=read,write", "--credentials", parent.AdminDirectory)
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	restored, _ := startChildCluster(ctx, t, parent, 1, "restore", location)
	require.NoError(t, exec.Command("cp", "-a", restored.AdminDirectory+"/.", gate).Run())
	require.NoError(t, os.WriteFile(filepath.Join(gate, client.TokenFileName), []byte(token), 0o600))
	return restored, gate
}

func TestBenchRunsOnARestoredCluster(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	_, gate := startRestoredCluster(ctx, t)
	for _, flag := range []string{"--driver=plain", "--driver=client", "--workload=handoff-stream", "--dataset=yard"} {
		runCommand(ctx, t, "bench", "--credentials", gate, "--duration=500ms", "--warmup=0s", "--terminals=2", "--keys=2000", "--rate=0", flag)
	}
}
