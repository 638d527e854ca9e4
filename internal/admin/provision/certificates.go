package provision

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

const (
	adminDirectoryName = "admin"
	defaultAdminName   = "admin"
)

// CertificateOptions selects the issuer and the content of node certificates.
type CertificateOptions struct {
	// AuthorityPath and AuthorityKeyPath name the operator's own CA. If they are
	// empty, the cluster directory's CA is used. The key is never copied.
	AuthorityPath    string
	AuthorityKeyPath string
	// ExtraHosts are further names by which clients reach a node, such as a load balancer's.
	// If it is nil, a renewed certificate keeps the names of the one that it replaces.
	ExtraHosts []string
	// ClientAuthorities, unless nil, is the content of client-ca.crt.
	ClientAuthorities []byte
	// Validity is pki.DefaultValidity if zero.
	Validity time.Duration
}

// GetAdminDirectory returns the credentials directory of the first admin.
func GetAdminDirectory(clusterDirectory string) string {
	return filepath.Join(clusterDirectory, adminDirectoryName)
}

func (o *CertificateOptions) checkOptions() error {
	for _, host := range o.ExtraHosts {
		if net.ParseIP(host) == nil && !config.IsHostName(strings.TrimPrefix(host, "*.")) {
			return fmt.Errorf("host is %.300q, expected a DNS name or an IP address without a port", host)
		}
	}
	if o.Validity < 0 {
		return fmt.Errorf("validity is %v, expected a positive duration", o.Validity)
	}
	return nil
}

// writeClusterSecrets writes everything that a cluster with TLS has in addition.
// The node directories exist. It passes each path that it creates to onCreated.
func writeClusterSecrets(directory string, options ClusterOptions, genesis *ledger.Genesis, onCreated func(path string)) error {
	authority, key, err := options.Certificates.createAuthority(genesis)
	if err != nil {
		return err
	}
	token, credential := client.GenerateToken()
	admin := access.Record{Name: getFirstAdminName(genesis, options.ExpectsParent), Grants: []access.Grant{{Rights: access.AllRights}}, Credentials: []access.Credential{access.Credential(credential)}}
	if err := admin.Validate(); err != nil {
		return fmt.Errorf("first admin: %w", err)
	}
	for _, file := range []struct {
		name    string
		content []byte
		mode    fs.FileMode
	}{{pki.AuthorityFileName, authority.EncodeCertificates(), 0o644}, {pki.AuthorityKeyFileName, key, 0o600}, {config.FirstAdminFileName, admin.Encode(), 0o644}} {
		if path := filepath.Join(directory, file.name); file.content != nil {
			if err := createFile(path, file.content, file.mode); err != nil {
				return err
			}
			onCreated(path)
		}
	}
	credentials := Credentials{Authority: authority.EncodeCertificates(), LedgerID: genesis.LedgerID, Token: token}
	for _, member := range options.Members {
		credentials.Endpoints = append(credentials.Endpoints, "https://"+member.ClientAddress)
		if err := WriteNodeCertificate(directory, config.GetNodeDirectory(directory, member.ID), genesis.LedgerID, member, options.Certificates); err != nil {
			return err
		}
	}
	if err := WriteCredentials(GetAdminDirectory(directory), credentials); err != nil {
		return err
	}
	onCreated(GetAdminDirectory(directory))
	return nil
}

// createAuthority returns a new CA and its key, or the operator's CA and nil.
func (o *CertificateOptions) createAuthority(genesis *ledger.Genesis) (*pki.Authority, []byte, error) {
	if o.AuthorityPath == "" {
		return pki.NewAuthority("ledgerkv CA " + genesis.LedgerID)
	}
	authority, err := pki.LoadAuthority(o.AuthorityPath, o.AuthorityKeyPath)
	return authority, nil, err
}

// WriteNodeCertificate issues a certificate for member, which may be new, and
// replaces node.crt and node.key in the existing nodeDirectory. If they are
// missing there, it also copies ca.crt and first-admin.json from clusterDirectory.
func WriteNodeCertificate(clusterDirectory, nodeDirectory, ledgerID string, member config.Member, options CertificateOptions) error {
	if err := options.checkOptions(); err != nil {
		return err
	}
	authorityPath := cmp.Or(options.AuthorityPath, filepath.Join(clusterDirectory, pki.AuthorityFileName))
	authority, err := pki.LoadAuthority(authorityPath, cmp.Or(options.AuthorityKeyPath, filepath.Join(clusterDirectory, pki.AuthorityKeyFileName)))
	if err != nil {
		return fmt.Errorf("load the CA (--ca-cert and --ca-key name one outside the cluster directory): %w", err)
	}
	host, _, err := net.SplitHostPort(member.ClientAddress)
	if err != nil {
		return fmt.Errorf("client address of member %d: %w", member.ID, err)
	}
	hosts := append([]string{host}, options.ExtraHosts...)
	if options.ExtraHosts == nil {
		hosts = append(hosts, readCertificateHosts(filepath.Join(nodeDirectory, pki.NodeCertificateFileName))...)
	}
	for index := range hosts {
		hosts[index] = strings.TrimSuffix(hosts[index], ".")
	}
	pair, err := authority.IssueNodeCertificate(ledgerID, member.ID, hosts, cmp.Or(options.Validity, pki.DefaultValidity))
	if err != nil {
		return err
	}
	for _, name := range []string{pki.AuthorityFileName, config.FirstAdminFileName} {
		if err := copyFileIfMissing(filepath.Join(clusterDirectory, name), filepath.Join(nodeDirectory, name)); err != nil {
			return err
		}
	}
	err = installNodeCertificate(nodeDirectory, ledgerID, member.ID, pair, options.ClientAuthorities)
	if errors.As(err, new(x509.UnknownAuthorityError)) {
		return fmt.Errorf("node %d would refuse a certificate of the CA in %s, which the nodes' %s lacks; give a CA that they trust with --ca-cert and --ca-key, or first add this one to that file",
			member.ID, authorityPath, pki.AuthorityFileName)
	}
	return err
}

// readCertificateHosts returns none for a missing or damaged file, which must remain replaceable.
func readCertificateHosts(path string) []string {
	certificates, err := pki.ReadCertificates(path)
	if err != nil {
		return nil
	}
	hosts := certificates[0].DNSNames
	for _, address := range certificates[0].IPAddresses {
		hosts = append(hosts, address.String())
	}
	return hosts
}

func copyFileIfMissing(source, destination string) error {
	if _, err := os.Stat(destination); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	content, err := config.ReadTextFile(source)
	if err != nil {
		return err
	}
	return createFile(destination, content, 0o644)
}

// installNodeCertificate replaces the files only if the node would accept the new ones.
func installNodeCertificate(nodeDirectory, ledgerID string, id ledger.NodeID, pair pki.KeyPair, clientAuthorities []byte) (err error) {
	staging, err := os.MkdirTemp(nodeDirectory, certificateStagingPrefix)
	if err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, os.RemoveAll(staging), durable.SyncDirectory(vfs.Default, nodeDirectory))
	}()
	names := []string{pki.NodeKeyFileName, pki.NodeCertificateFileName}
	if path := filepath.Join(staging, pki.ClientAuthorityFileName); clientAuthorities == nil {
		err = os.Symlink(filepath.Join("..", pki.ClientAuthorityFileName), path)
	} else {
		names, err = append(names, pki.ClientAuthorityFileName), createFile(path, clientAuthorities, 0o644)
	}
	if err := errors.Join(err,
		os.Symlink(filepath.Join("..", pki.AuthorityFileName), filepath.Join(staging, pki.AuthorityFileName)),
		createFile(filepath.Join(staging, pki.NodeKeyFileName), pair.Key, 0o600),
		createFile(filepath.Join(staging, pki.NodeCertificateFileName), pair.Certificate, 0o644),
	); err != nil {
		return err
	}
	if _, err := pki.LoadIdentity(staging, ledgerID, id, slog.Default()); err != nil {
		return fmt.Errorf("node %d would refuse the new certificate: %w", id, err)
	}
	for _, name := range names {
		if err := os.Rename(filepath.Join(staging, name), filepath.Join(nodeDirectory, name)); err != nil {
			return err
		}
	}
	return nil
}

// GetFirstAdminName returns the principal of the credential that WriteCluster creates. In a
// restored ledger the name is new, because the parent's record of a name would supersede the credential.
func GetFirstAdminName(genesis *ledger.Genesis) string {
	return getFirstAdminName(genesis, false)
}

func getFirstAdminName(genesis *ledger.Genesis, expectsParent bool) string {
	if genesis.Parent == nil && !expectsParent {
		return defaultAdminName
	}
	return defaultAdminName + ledger.GetClientTag(genesis.LedgerID)
}
