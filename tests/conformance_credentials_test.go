//go:build process

package tests

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
)

// startCertificateLedger authenticates by the common name of any certificate. It closes every connection after one response.
func startCertificateLedger(t *testing.T, handleWrite func(principalName, body string)) (url string, authorityPEM []byte) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name := request.TLS.PeerCertificates[0].Subject.CommonName
		writer.Header().Set("Connection", "close")
		if request.Method == http.MethodPost {
			handleWrite(name, readRequestBody(request))
		}
		fmt.Fprint(writer, mockCommitBody)
	}))
	server.TLS = &tls.Config{ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true}
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.URL, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
}

func writeCertificateFiles(directory string, authorityPEM, certificatePEM, keyPEM []byte) error {
	return errors.Join(
		os.WriteFile(filepath.Join(directory, client.CertificateFileName), certificatePEM, 0o600),
		os.WriteFile(filepath.Join(directory, client.KeyFileName), keyPEM, 0o600),
		os.WriteFile(filepath.Join(directory, client.AuthorityFileName), authorityPEM, 0o600))
}

// The retry may present either certificate, since a session executes its request once under any principal.
func TestConformanceOfACertificateThatIsReplacedDuringAWrite(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		key, err := rsa.GenerateKey(rand.Reader, 2048)
		require.NoError(t, err)
		template := &x509.Certificate{Subject: pkix.Name{CommonName: "first"}, NotAfter: time.Now().Add(time.Hour)}
		certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		require.NoError(t, err)
		second, err := pki.CreateSelfSignedClientCertificate("second", time.Hour)
		require.NoError(t, err)
		addedAuthority, _, err := pki.NewAuthority("added")
		require.NoError(t, err)

		directory := t.TempDir()
		var nextAuthorityPEM atomic.Pointer[[]byte]
		bodies := make(chan string, 100)
		endpoint, authorityPEM := startCertificateLedger(t, func(_, body string) {
			bodies <- body
			if content := nextAuthorityPEM.Swap(nil); content != nil {
				assert.NoError(t, writeCertificateFiles(directory, *content, second.Certificate, second.Key))
				panic(http.ErrAbortHandler)
			}
		})
		nextAuthorityPEM.Store(new(slices.Concat(authorityPEM, addedAuthority.EncodeCertificates())))
		require.NoError(t, writeCertificateFiles(directory, authorityPEM,
			pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
			pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})))

		d := startDriver(ctx, t, program, conformance.Configuration{Credentials: directory, Endpoints: []string{endpoint}})
		d.putValue("key", nil)
		first := <-bodies
		require.Contains(t, first, `"session":`)
		require.Equal(t, first, <-bodies, "body of the retry")
		require.Nil(t, nextAuthorityPEM.Load(), "no attempt reached the node")
	})
}

func TestConformanceOfCredentialsInNamedPipes(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		pair, err := pki.CreateSelfSignedClientCertificate("gate", time.Hour)
		require.NoError(t, err)
		endpoint, authorityPEM := startCertificateLedger(t, func(_, _ string) {})
		for name, content := range map[string][]byte{client.AuthorityFileName: authorityPEM, client.CertificateFileName: pair.Certificate, client.KeyFileName: pair.Key} {
			directory := t.TempDir()
			require.NoError(t, writeCertificateFiles(directory, authorityPEM, pair.Certificate, pair.Key))
			path := filepath.Join(directory, name)
			require.NoError(t, errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)))
			go func() { _ = os.WriteFile(path, content, 0o600) }() // The write of the client reports a failure.
			startDriver(ctx, t, program, conformance.Configuration{Credentials: directory, Endpoints: []string{endpoint}}).putValue("key", nil)
		}
	})
}
