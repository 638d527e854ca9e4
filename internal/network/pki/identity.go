package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/ledger"
)

const (
	nodeURIScheme = "ledgerkv"
	// reloadInterval is the minimum time between two reads of the files.
	reloadInterval = time.Second
)

// GetNodeURI returns the subject alternative name that makes a certificate a
// member's. A restored cluster has a new ledger ID, which excludes the old members.
func GetNodeURI(ledgerID string, id ledger.NodeID) *url.URL {
	return &url.URL{Scheme: nodeURIScheme, Host: ledgerID, Path: fmt.Sprintf("/node/%d", id)}
}

// IsNodeCertificate reports whether certificate names a member of any ledger.
func IsNodeCertificate(certificate *x509.Certificate) bool {
	return slices.ContainsFunc(certificate.URIs, func(uri *url.URL) bool { return uri.Scheme == nodeURIScheme })
}

// Identity holds a node's certificate and its trusted CAs. A handshake rereads
// their files if reloadInterval has passed. It is safe for concurrent use.
type Identity struct {
	directory string
	ledgerID  string
	nodeID    ledger.NodeID
	logger    *slog.Logger
	current   atomic.Pointer[material]

	reloadMutex sync.Mutex
	reloadedAt  time.Time
	failureLog  rate.Sometimes
	isStale     atomic.Bool
}

// material is one validated version of the files.
type material struct {
	files       [4][]byte
	certificate tls.Certificate
	// clientRoots includes memberRoots.
	memberRoots, clientRoots *x509.CertPool
	authorityExpiresAt       time.Time
}

// LoadIdentity reads ca.crt, client-ca.crt, node.crt and node.key from directory, and checks
// that they would be accepted as member nodeID.
func LoadIdentity(directory, ledgerID string, nodeID ledger.NodeID, logger *slog.Logger) (*Identity, error) {
	identity := &Identity{
		directory: directory, ledgerID: ledgerID, nodeID: nodeID, logger: logger,
		reloadedAt: time.Now(), failureLog: rate.Sometimes{Interval: time.Minute},
	}
	loaded, err := identity.loadMaterial(nil)
	if err != nil {
		return nil, fmt.Errorf("load the TLS certificate: %w", err)
	}
	identity.current.Store(loaded)
	return identity, nil
}

// loadMaterial returns previous if the files have not changed.
func (i *Identity) loadMaterial(previous *material) (*material, error) {
	authorityPath, certificatePath := filepath.Join(i.directory, AuthorityFileName), filepath.Join(i.directory, NodeCertificateFileName)
	pair, pairErr := readKeyPair(certificatePath, filepath.Join(i.directory, NodeKeyFileName))
	authorityContent, authorityErr := readFile(authorityPath)
	clientAuthorityPath := filepath.Join(i.directory, ClientAuthorityFileName)
	clientAuthorityContent, clientAuthorityErr := readFile(clientAuthorityPath)
	hasClientAuthorities := !errors.Is(clientAuthorityErr, fs.ErrNotExist)
	if !hasClientAuthorities {
		clientAuthorityErr = nil
	}
	if err := errors.Join(pairErr, authorityErr, clientAuthorityErr); err != nil {
		return nil, err
	}
	loaded := &material{files: [4][]byte{authorityContent, clientAuthorityContent, pair.Certificate, pair.Key}}
	if previous != nil && slices.EqualFunc(previous.files[:], loaded.files[:], bytes.Equal) {
		return previous, nil
	}
	authorities, err := parseCertificates(authorityContent)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", authorityPath, err)
	}
	loaded.memberRoots = newPool(authorities)
	if hasClientAuthorities {
		clientAuthorities, err := parseCertificates(clientAuthorityContent)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", clientAuthorityPath, err)
		}
		authorities = append(authorities, clientAuthorities...)
	}
	loaded.clientRoots = newPool(authorities)
	if loaded.certificate, err = tls.X509KeyPair(pair.Certificate, pair.Key); err != nil {
		return nil, fmt.Errorf("%s with %s: %w", certificatePath, NodeKeyFileName, err)
	}
	presented, err := parseCertificates(pair.Certificate)
	if err == nil {
		err = i.CheckNodeName(presented[0], i.nodeID)
	}
	var chain []*x509.Certificate
	if err == nil {
		chain, err = loaded.verifyMemberChain(presented)
	}
	if err != nil {
		return nil, fmt.Errorf("%s, which needs the usages serverAuth and clientAuth and an issuer in %s: %w", certificatePath, AuthorityFileName, err)
	}
	loaded.authorityExpiresAt = slices.MinFunc(chain[min(1, len(chain)-1):], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	return loaded, nil
}

// verifyMemberChain requires both usages in either direction, so a CA that is limited to clientAuth issues no member.
func (m *material) verifyMemberChain(presented []*x509.Certificate) ([]*x509.Certificate, error) {
	if _, err := verifyChain(presented, m.memberRoots, x509.ExtKeyUsageClientAuth); err != nil {
		return nil, err
	}
	return verifyChain(presented, m.memberRoots, x509.ExtKeyUsageServerAuth)
}

func verifyChain(presented []*x509.Certificate, roots *x509.CertPool, usage x509.ExtKeyUsage) ([]*x509.Certificate, error) {
	chains, err := presented[0].Verify(x509.VerifyOptions{Roots: roots, Intermediates: newPool(presented[1:]), KeyUsages: []x509.ExtKeyUsage{usage}})
	if err != nil {
		return nil, err
	}
	return chains[0], nil
}

// getMaterial keeps the last valid files, since an operator replaces them one at a time.
func (i *Identity) getMaterial() *material {
	if !i.reloadMutex.TryLock() {
		return i.current.Load()
	}
	defer i.reloadMutex.Unlock()
	previous := i.current.Load()
	if time.Since(i.reloadedAt) < reloadInterval {
		return previous
	}
	i.reloadedAt = time.Now()
	loaded, err := i.loadMaterial(previous)
	i.isStale.Store(err != nil)
	if err != nil {
		i.failureLog.Do(func() {
			i.logger.Error("the TLS files are invalid; the previous certificate stays in use", "error", err)
		})
		return previous
	}
	if loaded != previous {
		i.current.Store(loaded)
		i.logger.Info("reloaded the TLS certificate", "expires_at", loaded.certificate.Leaf.NotAfter)
	}
	return loaded
}

// State describes the certificates in use.
type State struct {
	NodeExpiresAt      time.Time
	AuthorityExpiresAt time.Time
	// IsStale is set while the files are invalid, and so not in use.
	IsStale bool
}

// GetState rereads the files like a handshake.
func (i *Identity) GetState() State {
	current := i.getMaterial()
	return State{current.certificate.Leaf.NotAfter, current.authorityExpiresAt, i.isStale.Load()}
}

// CheckNodeName returns an error unless certificate names member id of this ledger.
func (i *Identity) CheckNodeName(certificate *x509.Certificate, id ledger.NodeID) error {
	expected := GetNodeURI(i.ledgerID, id).String()
	if !slices.ContainsFunc(certificate.URIs, func(uri *url.URL) bool { return uri.String() == expected }) {
		return fmt.Errorf("certificate has the URIs %.300q, expected %s", fmt.Sprint(certificate.URIs), expected)
	}
	return nil
}

// IsTrustedClient reports whether presented is a valid client certificate from a trusted CA.
func (i *Identity) IsTrustedClient(presented []*x509.Certificate) bool {
	_, err := verifyChain(presented, i.getMaterial().clientRoots, x509.ExtKeyUsageClientAuth)
	return err == nil
}
