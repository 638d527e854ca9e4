package client

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/textfile"
)

// authorityCheckInterval is the longest time for which an open connection is used without a read of the CA file.
const authorityCheckInterval = time.Second

var errServerUntrusted = errors.New("the server's certificate has expired, or its CA was removed")

// authorityFile follows a file of trusted CAs. It keeps the previous ones while the file is unreadable, is damaged or holds none.
type authorityFile struct {
	path string
	// initialRoots identifies the TLSConfig that LoadOptions returned. A caller's own RootCAs are never replaced.
	initialRoots *x509.CertPool
	roots        atomic.Pointer[x509.CertPool]
	readAt       atomic.Pointer[time.Time]
	mutex        sync.Mutex
	content      string
}

func newAuthorityFile(path string, roots *x509.CertPool) *authorityFile {
	file := &authorityFile{path: path, initialRoots: roots}
	file.roots.Store(roots)
	file.readAt.Store(new(time.Now()))
	return file
}

func parseAuthorities(path string, content []byte) (*x509.CertPool, error) {
	content, err := textfile.NormalizePEM(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	block, remainder := pem.Decode(content)
	for blockNumber := 1; block != nil; blockNumber++ {
		// A system bundle may hold an intact CA that x509 does not support, such as one with a negative serial number.
		if block.Type == "CERTIFICATE" && !hasCertificateStructure(block.Bytes) {
			if _, err := x509.ParseCertificate(block.Bytes); err != nil {
				return nil, fmt.Errorf("%s: PEM block %d is damaged: %w", path, blockNumber, err)
			}
		}
		block, remainder = pem.Decode(remainder)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return roots, nil
}

// hasCertificateStructure reports whether encoded has the ASN.1 structure of RFC 5280, whatever its algorithms and values.
func hasCertificateStructure(encoded []byte) bool {
	var certificate struct {
		Content struct {
			Version      int `asn1:"optional,explicit,tag:0"`
			SerialNumber *big.Int
			Algorithm    pkix.AlgorithmIdentifier
			Issuer       pkix.RDNSequence
			Validity     struct{ NotBefore, NotAfter time.Time }
			Subject      pkix.RDNSequence
			PublicKey    struct {
				Algorithm pkix.AlgorithmIdentifier
				Value     asn1.BitString
			}
			IssuerID   asn1.BitString   `asn1:"optional,tag:1"`
			SubjectID  asn1.BitString   `asn1:"optional,tag:2"`
			Extensions []pkix.Extension `asn1:"optional,explicit,tag:3"`
		}
		Algorithm pkix.AlgorithmIdentifier
		Signature asn1.BitString
	}
	_, err := asn1.Unmarshal(encoded, &certificate)
	return err == nil
}

func (f *authorityFile) reloadFile() {
	f.readAt.Store(new(time.Now()))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	content, err := rereadFile(f.path)
	if err != nil || string(content) == f.content {
		return
	}
	f.content = string(content)
	if roots, err := parseAuthorities(f.path, content); err == nil && !roots.Equal(f.roots.Load()) {
		f.roots.Store(roots)
	}
}

// explainHandshakeError adds the first skipped CA of the file to an error of an unknown authority. f may be nil.
func (f *authorityFile) explainHandshakeError(err error) error {
	if _, isUnknown := errors.AsType[x509.UnknownAuthorityError](err); !isUnknown || f == nil {
		return err
	}
	f.mutex.Lock()
	content, _ := textfile.NormalizePEM([]byte(f.content)) // A damaged file is not in use.
	f.mutex.Unlock()
	block, remainder := pem.Decode(content)
	for blockNumber := 1; block != nil; blockNumber++ {
		if _, parseErr := x509.ParseCertificate(block.Bytes); parseErr != nil && block.Type == "CERTIFICATE" {
			return fmt.Errorf("%w; PEM block %d of %s is unsupported: %w", err, blockNumber, f.path, parseErr)
		}
		block, remainder = pem.Decode(remainder)
	}
	return err
}

// getRoots returns the CAs that were trusted at most maxAge ago. The pointer changes only if they do.
func (o *Options) getRoots(maxAge time.Duration) *x509.CertPool {
	switch {
	case o.TLSConfig == nil:
		return nil
	case o.authority == nil || o.authority.initialRoots != o.TLSConfig.RootCAs:
		return o.TLSConfig.RootCAs
	case time.Since(*o.authority.readAt.Load()) >= maxAge:
		o.authority.reloadFile()
	}
	return o.authority.roots.Load()
}

// serverTrust is the verification of one connection's server. It is zero if there was none.
type serverTrust struct {
	options   *Options
	presented []*x509.Certificate
	roots     *x509.CertPool
	expiresAt time.Time
}

func newServerTrust(options *Options, config *tls.Config, state tls.ConnectionState) serverTrust {
	// A caller that has its own clock does not judge expiry by this one.
	if len(state.VerifiedChains) == 0 || config.Time != nil {
		return serverTrust{}
	}
	return serverTrust{options: options, presented: state.PeerCertificates, roots: config.RootCAs, expiresAt: getChainExpiry(state.VerifiedChains[0])}
}

func getChainExpiry(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// isTrusted verifies the server again if the CAs have changed or a certificate has expired.
func (t *serverTrust) isTrusted() bool {
	if t.options == nil {
		return true
	}
	roots := t.options.getRoots(authorityCheckInterval)
	if roots == t.roots && !time.Now().After(t.expiresAt) {
		return true
	}
	intermediates := x509.NewCertPool()
	for _, certificate := range t.presented[1:] {
		intermediates.AddCert(certificate)
	}
	chains, err := t.presented[0].Verify(x509.VerifyOptions{Roots: roots, Intermediates: intermediates})
	if err == nil {
		t.roots, t.expiresAt = roots, getChainExpiry(chains[0])
	}
	return err == nil
}
