package pki

import (
	"bytes"
	"context"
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

	"hubbard.example/ledgerkv/internal/base/timing"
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

// Identity holds a node's certificate and its trusted CAs. WatchFiles rereads their files,
// and so does a handshake if reloadInterval has passed. It is safe for concurrent use.
type Identity struct {
	directory string
	ledgerID  string
	nodeID    ledger.NodeID
	logger    *slog.Logger
	current   atomic.Pointer[material]
	// peerChains maps a ledger.NodeID to the verified []*x509.Certificate of the last dial.
	peerChains sync.Map
	// members is nil unless RequireMembers was called.
	members *memberVerifier

	reloadMutex sync.Mutex
	reloadedAt  time.Time
	failureLog  rate.Sometimes
	isStale     atomic.Bool
}

// memberFiles is one validated version of ca.crt, node.crt and node.key.
type memberFiles struct {
	contents    [3][]byte
	certificate tls.Certificate
	// chain is the verified one of certificate.
	chain       []*x509.Certificate
	authorities []*x509.Certificate
	memberRoots *x509.CertPool
}

// material adds one validated version of client-ca.crt.
type material struct {
	*memberFiles
	clientAuthorities []*x509.Certificate
	// clientRoots includes memberRoots.
	clientRoots *x509.CertPool
	// replaced is closed when another material is current.
	replaced chan struct{}
}

func newMaterial(files *memberFiles, clientAuthorities []*x509.Certificate) *material {
	return &material{files, clientAuthorities, newPool(slices.Concat(files.authorities, clientAuthorities)), make(chan struct{})}
}

// LoadIdentity reads ca.crt, client-ca.crt, node.crt and node.key from directory, and checks
// that they would be accepted as member nodeID.
func LoadIdentity(directory, ledgerID string, nodeID ledger.NodeID, logger *slog.Logger) (*Identity, error) {
	identity := &Identity{
		directory: directory, ledgerID: ledgerID, nodeID: nodeID, logger: logger,
		reloadedAt: time.Now(), failureLog: rate.Sometimes{Interval: time.Minute},
	}
	files, filesErr := identity.loadMemberFiles(nil)
	clientAuthorities, clientErr := identity.loadClientAuthorities()
	if err := errors.Join(filesErr, clientErr); err != nil {
		return nil, fmt.Errorf("load the TLS certificate: %w", err)
	}
	identity.current.Store(newMaterial(files, clientAuthorities))
	return identity, nil
}

func (i *Identity) loadClientAuthorities() ([]*x509.Certificate, error) {
	authorities, err := ReadCertificates(filepath.Join(i.directory, ClientAuthorityFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return authorities, err
}

// loadMemberFiles returns previous if the files have not changed.
func (i *Identity) loadMemberFiles(previous *memberFiles) (*memberFiles, error) {
	authorityPath, certificatePath := filepath.Join(i.directory, AuthorityFileName), filepath.Join(i.directory, NodeCertificateFileName)
	pair, pairErr := readKeyPair(certificatePath, filepath.Join(i.directory, NodeKeyFileName))
	authorityContent, err := readFile(authorityPath)
	if err := errors.Join(pairErr, err); err != nil {
		return nil, err
	}
	loaded := &memberFiles{contents: [3][]byte{authorityContent, pair.Certificate, pair.Key}}
	if previous != nil && slices.EqualFunc(previous.contents[:], loaded.contents[:], bytes.Equal) {
		return previous, nil
	}
	if loaded.authorities, err = parseCertificates(authorityContent); err != nil {
		return nil, fmt.Errorf("%s: %w", authorityPath, err)
	}
	loaded.memberRoots = newPool(loaded.authorities)
	if loaded.certificate, err = tls.X509KeyPair(pair.Certificate, pair.Key); err != nil {
		return nil, fmt.Errorf("%s with %s: %w", certificatePath, NodeKeyFileName, err)
	}
	presented, err := parseCertificates(pair.Certificate)
	if err == nil {
		err = i.CheckNodeName(presented[0], i.nodeID)
	}
	if err == nil {
		loaded.chain, err = loaded.verifyMemberChain(presented)
	}
	if err != nil {
		return nil, fmt.Errorf("%s, which needs the usages serverAuth and clientAuth and an issuer in %s: %w", certificatePath, AuthorityFileName, err)
	}
	return loaded, nil
}

// WatchFiles applies changes of the files until ctx ends. Open connections have no handshake that would.
func (i *Identity) WatchFiles(ctx context.Context) {
	for timing.SleepUntilTick(ctx, reloadInterval) {
		i.ReloadFiles()
	}
}

// ReloadFiles rereads the files now.
func (i *Identity) ReloadFiles() {
	i.reloadMutex.Lock()
	defer i.reloadMutex.Unlock()
	i.reloadLocked()
}

func (i *Identity) getMaterial() *material {
	if i.reloadMutex.TryLock() {
		defer i.reloadMutex.Unlock()
		if time.Since(i.reloadedAt) >= reloadInterval {
			i.reloadLocked()
		}
	}
	return i.current.Load()
}

// reloadLocked keeps the last valid files, since an operator replaces them one at a time.
// client-ca.crt is independent of the others, so that a fault in those cannot keep a removed CA trusted.
func (i *Identity) reloadLocked() {
	previous := i.current.Load()
	i.reloadedAt = time.Now()
	files, filesErr := i.loadMemberFiles(previous.memberFiles)
	if filesErr != nil {
		files = previous.memberFiles
	}
	clientAuthorities, clientErr := i.loadClientAuthorities()
	if clientErr != nil {
		clientAuthorities = previous.clientAuthorities
	}
	err := errors.Join(filesErr, clientErr)
	if i.isStale.Store(err != nil); err != nil {
		i.failureLog.Do(func() {
			i.logger.Error("the TLS files are invalid; the previous certificate stays in use", "error", err)
		})
	}
	if files != previous.memberFiles || !slices.EqualFunc(clientAuthorities, previous.clientAuthorities, (*x509.Certificate).Equal) {
		i.current.Store(newMaterial(files, clientAuthorities))
		close(previous.replaced)
		i.logger.Info("reloaded the TLS certificate", "expires_at", files.certificate.Leaf.NotAfter)
	}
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
	chain := i.getMaterial().chain
	return State{chain[0].NotAfter, getExpiry(chain[min(1, len(chain)-1):]), i.isStale.Load()}
}

// GetExpiry returns when the node's certificate, or a CA of its chain, expires. It reads no file.
func (i *Identity) GetExpiry() time.Time {
	return getExpiry(i.current.Load().chain)
}

// CheckNodeName returns an error unless certificate names member id of this ledger.
func (i *Identity) CheckNodeName(certificate *x509.Certificate, id ledger.NodeID) error {
	expected := GetNodeURI(i.ledgerID, id).String()
	if !slices.ContainsFunc(certificate.URIs, func(uri *url.URL) bool { return uri.String() == expected }) {
		return fmt.Errorf("certificate has the URIs %.300q, expected %s", fmt.Sprint(certificate.URIs), expected)
	}
	return nil
}
