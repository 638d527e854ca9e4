package provision

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/config"
)

func writeSecuredCluster(t *testing.T, certificates CertificateOptions) string {
	options, directory := newClusterOptions(), t.TempDir()
	options.Insecure, options.Certificates = false, certificates
	require.NoError(t, WriteCluster(directory, options))
	return directory
}

func loadNodeSecurity(t *testing.T, directory string) (*pki.Identity, access.Record, error) {
	nodeConfig, err := config.Load(config.GetConfigPath(directory, 2))
	require.NoError(t, err)
	return nodeConfig.LoadSecurity(slog.New(slog.DiscardHandler))
}

func TestSecuredClusterKeepsItsSecretsPrivate(t *testing.T) {
	directory := writeSecuredCluster(t, CertificateOptions{ExtraHosts: []string{"ledger.example"}})
	admin, err := client.LoadCredentials(GetAdminDirectory(directory))
	require.NoError(t, err)
	require.Equal(t, []string{"https://127.0.0.1:7401", "https://db2.example:7402"}, admin.Endpoints)
	_, firstAdmin, err := loadNodeSecurity(t, directory)
	require.NoError(t, err)
	require.Equal(t, access.ComputeHash([]byte(admin.Token)), firstAdmin.Credentials[0].TokenSHA256)
	certificates, err := pki.ReadCertificates(filepath.Join(config.GetNodeDirectory(directory, 2), pki.NodeCertificateFileName))
	require.NoError(t, err)
	require.Equal(t, []string{"db2.example", "ledger.example", "localhost"}, certificates[0].DNSNames)

	var secretPaths []string
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if content, _ := os.ReadFile(filepath.Join(directory, path)); strings.Contains(string(content), "PRIVATE") || strings.Contains(string(content), admin.Token) {
			info, _ := entry.Info()
			require.Equal(t, fs.FileMode(0o600), info.Mode(), path)
			secretPaths = append(secretPaths, path)
		}
		return err
	}))
	require.Equal(t, []string{"admin/token", "ca.key", "node-1/node.key", "node-1/signing.key", "node-2/node.key", "node-2/signing.key"}, secretPaths)
}

func TestOwnAuthoritySignsWithoutBeingCopied(t *testing.T) {
	authority, key, err := pki.NewAuthority("operator")
	require.NoError(t, err)
	combinedPath := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(combinedPath, append(key, authority.EncodeCertificates()...), 0o600))
	directory := writeSecuredCluster(t, CertificateOptions{AuthorityPath: combinedPath, AuthorityKeyPath: combinedPath})
	require.NoFileExists(t, filepath.Join(directory, pki.AuthorityKeyFileName))
	trusted, err := os.ReadFile(filepath.Join(config.GetNodeDirectory(directory, 2), pki.AuthorityFileName))
	require.NoError(t, err)
	require.Equal(t, authority.EncodeCertificates(), trusted)
	_, _, err = loadNodeSecurity(t, directory)
	require.NoError(t, err)

	options, failedDirectory := newClusterOptions(), t.TempDir()
	options.Insecure, options.Certificates = false, CertificateOptions{
		AuthorityPath:    filepath.Join(config.GetNodeDirectory(directory, 2), pki.NodeCertificateFileName),
		AuthorityKeyPath: filepath.Join(config.GetNodeDirectory(directory, 2), pki.NodeKeyFileName),
	}
	require.ErrorContains(t, WriteCluster(failedDirectory, options), "is not a CA certificate")
	remaining, err := os.ReadDir(failedDirectory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func TestNodeRefusesInvalidTLSFiles(t *testing.T) {
	foreign := writeSecuredCluster(t, CertificateOptions{})
	replaceFiles := func(directory, source string, names ...string) {
		for _, name := range names {
			content, err := os.ReadFile(filepath.Join(source, name))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(config.GetNodeDirectory(directory, 2), name), content, 0o600))
		}
	}
	for expected, modify := range map[string]func(directory string){
		"node.key holds a secret":    func(d string) { require.NoError(t, os.Chmod(filepath.Join(d, "node-2", "node.key"), 0o644)) },
		"signing.key holds a secret": func(d string) { require.NoError(t, os.Chmod(filepath.Join(d, "node-2", "signing.key"), 0o604)) },
		"does not match":             func(d string) { replaceFiles(d, config.GetNodeDirectory(d, 1), "node.key") },
		"/node/1]":                   func(d string) { replaceFiles(d, config.GetNodeDirectory(d, 1), "node.key", "node.crt") },
		"unknown authority":          func(d string) { replaceFiles(d, foreign, "ca.crt") },
		"expected ledgerkv://":       func(d string) { replaceFiles(d, config.GetNodeDirectory(foreign, 2), "ca.crt", "node.key", "node.crt") },
	} {
		directory := writeSecuredCluster(t, CertificateOptions{})
		modify(directory)
		_, _, err := loadNodeSecurity(t, directory)
		require.ErrorContains(t, err, expected)
	}
}

func TestReloadKeepsTheLastValidFiles(t *testing.T) {
	directory := writeSecuredCluster(t, CertificateOptions{})
	identity, _, err := loadNodeSecurity(t, directory)
	require.NoError(t, err)
	nodeConfig, err := config.Load(config.GetConfigPath(directory, 2))
	require.NoError(t, err)
	initial := identity.GetState()

	require.NoError(t, os.Truncate(filepath.Join(nodeConfig.Directory, pki.NodeCertificateFileName), 100))
	require.Eventually(t, func() bool { return identity.GetState().IsStale }, time.Minute, 10*time.Millisecond)
	require.Equal(t, initial.NodeExpiresAt, identity.GetState().NodeExpiresAt)

	require.NoError(t, WriteNodeCertificate(directory, nodeConfig.Directory, nodeConfig.Genesis.LedgerID, nodeConfig.Members[1], CertificateOptions{Validity: time.Hour}))
	require.Eventually(t, func() bool { return !identity.GetState().IsStale }, time.Minute, 10*time.Millisecond)
	require.WithinDuration(t, time.Now(), identity.GetState().NodeExpiresAt, 2*time.Hour)
}

func TestRenewalKeepsHostNamesUnlessTheyAreReplaced(t *testing.T) {
	directory := writeSecuredCluster(t, CertificateOptions{ExtraHosts: []string{"ledger.example", "192.0.2.1"}})
	nodeConfig, err := config.Load(config.GetConfigPath(directory, 2))
	require.NoError(t, err)
	renewCertificate := func(options CertificateOptions) []string {
		require.NoError(t, WriteNodeCertificate(directory, nodeConfig.Directory, nodeConfig.Genesis.LedgerID, nodeConfig.Members[1], options))
		return readCertificateHosts(filepath.Join(nodeConfig.Directory, pki.NodeCertificateFileName))
	}
	require.Equal(t, []string{"db2.example", "ledger.example", "localhost", "127.0.0.1", "192.0.2.1", "::1"}, renewCertificate(CertificateOptions{}))
	require.Equal(t, []string{"db2.example", "localhost", "new.example", "127.0.0.1", "::1"}, renewCertificate(CertificateOptions{ExtraHosts: []string{"new.example"}}))
}

func TestCertificateOfAnIntermediateNeedsOnlyTheRoot(t *testing.T) {
	var parent *x509.Certificate
	var parentKey *ecdsa.PrivateKey
	var options []CertificateOptions
	for _, name := range []string{"root", "intermediate"} {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		require.NoError(t, err)
		template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true, NotAfter: time.Now().Add(time.Hour)}
		certificate, err := x509.CreateCertificate(rand.Reader, template, cmp.Or(parent, template), key.Public(), cmp.Or(parentKey, key))
		require.NoError(t, err)
		encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "ca.pem")
		content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		parent, parentKey, options = template, key, append(options, CertificateOptions{AuthorityPath: path, AuthorityKeyPath: path})
	}
	directory := writeSecuredCluster(t, options[0])
	added, _, err := WriteNode(directory, config.Member{ID: 3, PeerAddress: "db3:1", ClientAddress: "db3:2"}, newClusterOptions().Members, 0, options[1])
	require.NoError(t, err)
	_, _, err = added.LoadSecurity(slog.New(slog.DiscardHandler))
	require.NoError(t, err)
}
