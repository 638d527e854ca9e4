//go:build process

package tests

import (
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// The cases of this group also pass if the command only mentions a setting. This test requires that each one is in force.
func TestRestoreToAnEarlierVersionKeepsLaterRestrictions(t *testing.T) {
	t.Parallel()
	ctx, location, directory := newContext(t), t.TempDir(), t.TempDir()
	authority, authorityPath, authorityFlags := writeAuthority(t, "site")
	parent := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	runAsAdmin := func(cluster *localcluster.Cluster, arguments ...string) {
		runCommand(ctx, t, append(arguments, "--credentials", cluster.AdminDirectory)...)
	}
	setKey := func(cluster *localcluster.Cluster, name string) {
		runCommand(ctx, t, "standby", "set-key", "--cluster-dir", cluster.GetConfigDirectory(), "--succession-key", filepath.Join(directory, name))
	}
	issueCertificate := func(name string) tls.Certificate {
		pair, err := authority.IssueClientCertificate("gates", time.Hour)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), pair.Certificate, 0o600))
		certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
		require.NoError(t, err)
		return certificate
	}
	validCertificate, lostCertificate := issueCertificate("valid.crt"), issueCertificate("lost.crt")
	runAsAdmin(parent, "principal", "add", "gates", "--grant", "write", "--common-name", "gates")
	runAsAdmin(parent, "retention", "set", "event/", "1h", "--confirm", "event/")
	runAsAdmin(parent, "retention", "set", "log/", "1h", "--confirm", "log/")
	setKey(parent, "replaced.key")
	runAsAdmin(parent, "put", "hold/C1/customs", "inspection")
	runAsAdmin(parent, "put", "event/1", "arrived")
	keptVersion := fmt.Sprint(getStatus(ctx, t, parent.Nodes[0]).Committed.Version)

	runAsAdmin(parent, "principal", "update", "gates", "--grant", "create", "--requests-per-second", "1000")
	runAsAdmin(parent, "principal", "add", "lost-gate", "--pin-cert", filepath.Join(directory, "lost.crt"))
	runAsAdmin(parent, "rule", "add", "customs-hold", "--write", "container/{id}", "--requires-absent", "hold/{id}/")
	runAsAdmin(parent, "retention", "set", "event/", "10h")
	runAsAdmin(parent, "retention", "remove", "log/")
	setKey(parent, "newest.key")
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	require.NoError(t, parent.Stop(ctx))

	var kinds []string
	for _, change := range runJSONCommand[restore.Result](ctx, t, listDryRunArguments(t, parent, "restore", location, "--to", keptVersion)...).LaterSettings {
		kinds = append(kinds, change.Kind)
	}
	require.Equal(t, []string{"pin", "rule", "retention", "retention", "succession_key"}, kinds)

	newestKey, err := provision.LoadSuccessionKey(filepath.Join(directory, "newest.key"))
	require.NoError(t, err)
	for keyName, expectedKey := range map[string]succession.PublicKey{"": "", "replaced.key": "", "newest.key": succession.GetPublicKey(newestKey)} {
		command := []string{"restore", location, "--to", keptVersion, "--client-ca", authorityPath}
		if keyName != "" {
			command = append(append(command, "--succession-key", filepath.Join(directory, keyName)), authorityFlags...)
		}
		child, _ := startChildCluster(ctx, t, parent, 1, command...)
		secured := &securedCluster{t: t, ctx: ctx, Cluster: child}
		options := secured.loadOptions(child.AdminDirectory, child.Nodes[0])
		_, body := secured.sendAs(options, "GET", "/v1/succession/settings", "")
		require.Contains(t, body, fmt.Sprintf(`"public_key":%q`, expectedKey), "--succession-key %s", keyName)
		_, body = secured.sendAs(options, "GET", "/v1/principals/gates", "")
		require.Contains(t, body, `"requests_per_second":1000`)
		retention, err := secured.newClient(options).GetRetention(ctx)
		require.NoError(t, err)
		require.Len(t, retention.Policies, 1)
		require.Equal(t, 10*time.Hour, retention.Policies[0].GetDuration())

		putKey := func(certificate tls.Certificate, key string) error {
			tlsConfig := &tls.Config{RootCAs: options.TLSConfig.RootCAs, Certificates: []tls.Certificate{certificate}}
			_, err := connectToCluster(t, client.Options{Endpoints: child.GetEndpoints(), DisableDiscovery: true, TLSConfig: tlsConfig, Timeout: testTimeout}).Put(ctx, key, nil)
			return err
		}
		require.NoError(t, putKey(validCertificate, "event/2"))
		require.ErrorContains(t, putKey(validCertificate, "event/1"), "already_exists")
		require.ErrorContains(t, putKey(validCertificate, "container/C1"), "rule_violated")
		require.ErrorContains(t, putKey(lostCertificate, "event/3"), "permission_denied")
		setKey(child, "next.key")
		stopAndAudit(ctx, t, child)
		runCommand(ctx, t, "audit", "replay", child.Nodes[0].GetLedgerDirectory(), "--trust", child.TrustPath, "--quiet")
	}
}

func TestRestoreToAnEarlierClusterVersionKeepsLaterRestrictions(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true, Binary: getPreviousBinary(t)})
	replaceBinaries(ctx, t, parent, binaryPath, parent.Nodes[0])
	runAsAdmin := func(arguments ...string) {
		runCommand(ctx, t, append(arguments, "--credentials", parent.AdminDirectory)...)
	}
	runAsAdmin("principal", "add", "gate", "--grant", "write", "--output-dir", filepath.Join(t.TempDir(), "gate"))
	runAsAdmin("put", "hold/C1/customs", "inspection")
	keptVersion := fmt.Sprint(getStatus(ctx, t, parent.Nodes[0]).Committed.Version)
	finalizeUpgrade(ctx, t, parent)
	runAsAdmin("principal", "update", "gate", "--grant", "create", "--requests-per-second", "1000")
	runAsAdmin("rule", "add", "customs-hold", "--write", "container/{id}", "--requires-absent", "hold/{id}/")
	runCommand(ctx, t, listBackupArguments(parent, location)...)

	child, _ := startChildCluster(ctx, t, parent, 1, "restore", location, "--to", keptVersion)
	secured := &securedCluster{t: t, ctx: ctx, Cluster: child}
	options := secured.loadOptions(child.AdminDirectory, child.Nodes[0])
	_, body := secured.sendAs(options, "GET", "/v1/principals/gate", "")
	require.Contains(t, body, `"rights":["create"]`)
	require.Contains(t, body, `"requests_per_second":1000`)
	_, err := secured.newClient(options).Put(ctx, "container/C1", nil)
	require.ErrorContains(t, err, "rule_violated")
	stopAndAudit(ctx, t, child)
}
