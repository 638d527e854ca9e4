// Package pki issues certificates and turns a node's certificate files into TLS
// configurations.
//
// Invariant: only a certificate that chains to the cluster's CA and has the URI
// ledgerkv://LEDGER_ID/node/NODE_ID can be a member's, and such a certificate is never a client's.
// memberVerifier states what else a member must show.
package pki

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"net/url"
	"slices"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// DefaultValidity is the lifetime of a node's or a client's certificate.
	DefaultValidity   = 5 * 365 * 24 * time.Hour
	authorityValidity = 4 * DefaultValidity
	// maxClockSkew backdates a certificate, so that a host with a slow clock accepts it.
	maxClockSkew = 24 * time.Hour
)

// KeyPair holds a certificate and its private key in PEM form.
type KeyPair struct {
	Certificate, Key []byte
}

// Authority signs certificates.
type Authority struct {
	// certificates starts with the signer's. The others are further trust anchors.
	certificates []*x509.Certificate
	key          crypto.Signer
}

// NewAuthority creates a self-signed CA, and returns it with its private key in PEM form.
func NewAuthority(commonName string) (*Authority, []byte, error) {
	pair, err := createKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, authorityValidity, nil)
	if err != nil {
		return nil, nil, err
	}
	authority, err := parseAuthority(pair)
	return authority, pair.Key, err
}

// LoadAuthority reads a CA. The first certificate in certificatePath must belong to the key.
func LoadAuthority(certificatePath, keyPath string) (*Authority, error) {
	pair, err := readKeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, err
	}
	authority, err := parseAuthority(pair)
	if err != nil {
		return nil, fmt.Errorf("CA %s with key %s: %w", certificatePath, keyPath, err)
	}
	return authority, nil
}

func parseAuthority(pair KeyPair) (*Authority, error) {
	parsed, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	if err != nil {
		return nil, err
	}
	authority := &Authority{key: parsed.PrivateKey.(crypto.Signer)}
	if authority.certificates, err = parseCertificates(pair.Certificate); err != nil {
		return nil, err
	}
	switch signer := authority.certificates[0]; {
	case !signer.IsCA:
		return nil, fmt.Errorf("certificate %q is not a CA certificate", signer.Subject)
	case time.Now().After(signer.NotAfter):
		return nil, fmt.Errorf("certificate %q expired at %v", signer.Subject, signer.NotAfter)
	}
	return authority, nil
}

// EncodeCertificates returns the content of ca.crt. It never includes a key.
func (a *Authority) EncodeCertificates() (content []byte) {
	for _, certificate := range a.certificates {
		content = append(content, encodeCertificate(certificate.Raw)...)
	}
	return content
}

// IssueNodeCertificate signs a new key for a member. Clients can reach the node
// by any of hosts, which are DNS names or IP addresses, and on loopback.
func (a *Authority) IssueNodeCertificate(ledgerID string, id ledger.NodeID, hosts []string, validity time.Duration) (KeyPair, error) {
	template := newLeafTemplate(fmt.Sprintf("ledgerkv node %d", id), x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
	template.URIs = []*url.URL{GetNodeURI(ledgerID, id)}
	hosts = slices.Concat(hosts, []string{"localhost", "127.0.0.1", "::1"})
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	pair, err := createKeyPair(template, validity, a)
	// With the intermediates, a node or a client needs only the root.
	for _, certificate := range a.certificates {
		if bytes.Equal(certificate.RawIssuer, certificate.RawSubject) {
			break
		}
		pair.Certificate = append(pair.Certificate, encodeCertificate(certificate.Raw)...)
	}
	return pair, err
}

// IssueClientCertificate signs a new key for a client.
func (a *Authority) IssueClientCertificate(commonName string, validity time.Duration) (KeyPair, error) {
	return createKeyPair(newLeafTemplate(commonName, x509.ExtKeyUsageClientAuth), validity, a)
}

// CreateSelfSignedClientCertificate needs no CA key. It suits a principal that names the certificate's hash.
func CreateSelfSignedClientCertificate(commonName string, validity time.Duration) (KeyPair, error) {
	return createKeyPair(newLeafTemplate(commonName, x509.ExtKeyUsageClientAuth), validity, nil)
}

func newLeafTemplate(commonName string, usages ...x509.ExtKeyUsage) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           usages,
	}
}

// createKeyPair uses P-256, which every TLS library accepts and which signs fastest.
func createKeyPair(template *x509.Certificate, validity time.Duration, issuer *Authority) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate the key of %q: %w", template.Subject, err)
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-maxClockSkew), now.Add(validity)
	issuer = cmp.Or(issuer, &Authority{certificates: []*x509.Certificate{template}, key: key})
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, issuer.certificates[0], key.Public(), issuer.key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := cmp.Or(certificateErr, keyErr); err != nil {
		return KeyPair{}, fmt.Errorf("create the certificate of %q: %w", template.Subject, err)
	}
	return KeyPair{Certificate: encodeCertificate(certificate), Key: pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})}, nil
}
