package cli

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
	"hubbard.example/ledgerkv/internal/network/pki"
)

// functionWriter is an io.Writer.
type functionWriter func(content []byte) error

func (w functionWriter) Write(content []byte) (int, error) {
	if err := w(content); err != nil {
		return 0, err
	}
	return len(content), nil
}

// useMockPrincipal serves the principal admin. Each PUT commits, and gets the given response.
func useMockPrincipal(t *testing.T, statusCode int, response string) (initial client.Credential, listCredentials func() []client.Credential) {
	_, initial = client.GenerateToken()
	var mutex sync.Mutex
	principal := client.Principal{Name: "admin", TransactionID: client.TransactionID{Term: 3, Version: 6}, Credentials: []client.Credential{initial}}
	useMockEndpoint(t, func(request *http.Request, body string) (int, string) {
		mutex.Lock()
		defer mutex.Unlock()
		if request.Method == http.MethodPut {
			principal.Credentials = nil
			assert.NoError(t, json.Unmarshal([]byte(body), &principal))
			return statusCode, response
		}
		encoded, err := json.Marshal(principal)
		assert.NoError(t, err)
		return http.StatusOK, string(encoded)
	})
	return initial, func() []client.Credential {
		mutex.Lock()
		defer mutex.Unlock()
		return principal.Credentials
	}
}

func TestRotationDropsTheOldCredentialOnlyAfterPrintingTheToken(t *testing.T) {
	for _, format := range []string{"--json=false", "--json"} {
		for writeErr, expectedStatus := range map[error]int{nil: cmdline.ExitSuccess, syscall.ENOSPC: cmdline.ExitFailure} {
			initial, listCredentials := useMockPrincipal(t, http.StatusOK, mockCommitted)
			writeCount := 0
			stdout := functionWriter(func(content []byte) error {
				writeCount++
				assert.Contains(t, string(content), "lkv_")
				assert.Contains(t, listCredentials(), initial)
				return writeErr
			})
			require.Equal(t, expectedStatus, Run([]string{"principal", "rotate", "admin", format}, strings.NewReader(""), stdout, io.Discard))
			require.Equal(t, 1, writeCount)
			if writeErr == nil {
				require.Len(t, listCredentials(), 1)
				require.NotContains(t, listCredentials(), initial)
			} else {
				require.Contains(t, listCredentials(), initial)
			}
		}
	}
}

// A proxy repeats the committed request on another node, and relays that node's answer.
func TestSecretIsKeptUnlessEveryNodeWouldRefuseTheChange(t *testing.T) {
	for _, test := range []struct {
		command    string
		statusCode int
		code       client.Code
		isKept     bool
	}{
		{"rotate", http.StatusUnauthorized, client.ErrUnauthenticated, true},
		{"add", http.StatusServiceUnavailable, client.ErrUnavailable, true},
		{"add", http.StatusForbidden, client.ErrPermissionDenied, false},
	} {
		useMockPrincipal(t, test.statusCode, `{"error":{"code":"`+string(test.code)+`","message":"refused"},"outcome":"not_submitted"}`)
		directory := filepath.Join(t.TempDir(), "new")
		runClientCommand(t, cmdline.ExitFailure, "", "principal", test.command, "admin", "--output-dir", directory, "--timeout", "2s")
		_, err := os.Stat(filepath.Join(directory, client.TokenFileName))
		require.Equal(t, test.isKept, err == nil, "%+v", test)
	}
}

func writePEMFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "certificate.pem")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestRotationRefusesAnUnusableCertificate(t *testing.T) {
	authority, _, err := pki.NewAuthority("test")
	require.NoError(t, err)
	getCertificate := func(pair pki.KeyPair, err error) string {
		require.NoError(t, err)
		return string(pair.Certificate)
	}
	issuer, valid := string(authority.EncodeCertificates()), getCertificate(authority.IssueClientCertificate("admin", time.Hour))
	key, err := ecdsa.GenerateKey(elliptic.P224(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}
	unsupported, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	for expectedMessage, content := range map[string]string{
		"has an unsupported key": string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: unsupported})),
		"is a CA's":              issuer,
		"expired at":             "\ufeff" + getCertificate(authority.IssueClientCertificate("admin", -time.Hour)) + issuer,
		"is a node's":            getCertificate(authority.IssueNodeCertificate("ab12", 1, nil, time.Hour)),
		"must be first":          issuer + valid,
		"PEM block 1 is damaged": valid[1:] + issuer,
	} {
		initial, listCredentials := useMockPrincipal(t, http.StatusOK, mockCommitted)
		status, stderr := runForDiagnostics("principal", "rotate", "admin", "--pin-cert", writePEMFile(t, content))
		require.Equal(t, []client.Credential{initial}, listCredentials(), "the credentials changed: %s", expectedMessage)
		require.Equal(t, cmdline.ExitFailure, status)
		require.Contains(t, stderr, expectedMessage)
	}
}

func TestSecondClientAuthorityFlagIsRefused(t *testing.T) {
	authority, _, err := pki.NewAuthority("test")
	require.NoError(t, err)
	content := string(authority.EncodeCertificates())
	status, stderr := runForDiagnostics("init", "--client-ca", writePEMFile(t, content), "--client-ca", writePEMFile(t, content))
	require.Equal(t, cmdline.ExitUsage, status)
	require.Contains(t, stderr, "takes one value")
}

func TestOnlyAdminKeepsItsOwnCredential(t *testing.T) {
	oldToken, oldCredential := client.GenerateToken()
	newToken, newCredential := client.GenerateToken()
	admin := client.Principal{Name: "admin", Grants: []client.Grant{{Rights: []client.Right{client.RightAdmin}}}, Credentials: []client.Credential{oldCredential, newCredential}}
	for _, test := range []struct {
		token, otherPrefix string
		expectedStatus     int
	}{{oldToken, "gate/", cmdline.ExitFailure}, {newToken, "gate/", cmdline.ExitSuccess}, {oldToken, "", cmdline.ExitSuccess}} {
		other := client.Principal{Name: "other", Grants: []client.Grant{{Prefix: test.otherPrefix, Rights: admin.Grants[0].Rights}}, Credentials: []client.Credential{{TokenSHA256: "other"}}}
		useMockEndpoint(t, func(request *http.Request, _ string) (int, string) {
			if request.Method == http.MethodPut {
				assert.Equal(t, cmdline.ExitSuccess, test.expectedStatus, "the credentials changed")
				return http.StatusOK, mockCommitted
			}
			var response any = admin
			if request.URL.Path == "/v1/principals" {
				response = map[string]any{"items": []client.Principal{admin, other}}
			}
			encoded, err := json.Marshal(response)
			assert.NoError(t, err)
			return http.StatusOK, string(encoded)
		})
		path := filepath.Join(t.TempDir(), client.TokenFileName)
		require.NoError(t, os.WriteFile(path, []byte(test.token), 0o600))
		status, stderr := runForDiagnostics("principal", "update", "admin", "--drop-old-credentials", "--token-file", path)
		require.Equal(t, test.expectedStatus, status, stderr)
		require.Equal(t, status == cmdline.ExitFailure, strings.Contains(stderr, "is the only admin"), stderr)
	}
}

func TestAdminKeepsAccessUnlessAnotherAdminHasAToken(t *testing.T) {
	pair, err := pki.CreateSelfSignedClientCertificate("admin", time.Hour)
	require.NoError(t, err)
	token, credential := client.GenerateToken()
	tokenPath := filepath.Join(t.TempDir(), client.TokenFileName)
	require.NoError(t, os.WriteFile(tokenPath, []byte(token), 0o600))
	grants := []client.Grant{{Rights: []client.Right{client.RightAdmin}}}
	admin := client.Principal{Name: "admin", Grants: grants, Credentials: []client.Credential{credential, {CommonName: "amdin"}}}
	for arguments, endsAccess := range map[string]bool{
		"rotate admin --common-name typo":                                      true,
		"rotate admin --pin-cert " + writePEMFile(t, string(pair.Certificate)): true,
		"update admin --drop-old-credentials":                                  true,
		"update admin --drop-grants":                                           true,
		"update admin --grant admin:gate/":                                     true,
		"revoke admin":                                                         true,
		"rotate admin --common-name typo --keep-current":                       false,
		"rotate admin":                                                         false,
		"update admin --grant admin,read":                                      false,
	} {
		for _, test := range []struct {
			callerName      string
			otherCredential client.Credential
			isProtected     bool
		}{
			{"admin", client.Credential{CommonName: "other"}, true},
			{"admin", client.Credential{TokenSHA256: "other"}, false},
			{"other", client.Credential{CommonName: "other"}, false},
		} {
			isRefused := endsAccess && test.isProtected
			other := client.Principal{Name: "other", Grants: grants, Credentials: []client.Credential{test.otherCredential}}
			useMockEndpoint(t, func(request *http.Request, _ string) (int, string) {
				if request.Method != http.MethodGet {
					assert.False(t, isRefused, "the admin was changed by %s", arguments)
					return http.StatusOK, mockCommitted
				}
				var response any = admin
				if request.URL.Path == "/v1/principals" {
					response = map[string]any{"items": []client.Principal{admin, other}}
				} else if request.URL.Path == "/v1/whoami" && test.callerName == other.Name {
					response = other
				}
				encoded, err := json.Marshal(response)
				assert.NoError(t, err)
				return http.StatusOK, string(encoded)
			})
			status, stderr := runForDiagnostics(append(strings.Fields("principal "+arguments), "--token-file", tokenPath)...)
			require.Equal(t, isRefused, status != cmdline.ExitSuccess, "%s: %s", arguments, stderr)
			require.Equal(t, isRefused, strings.Contains(stderr, "is the only admin"), "%s: %s", arguments, stderr)
		}
	}
}

func TestOnlyAdminCannotPinItsCertificateToANonAdmin(t *testing.T) {
	pair, err := pki.CreateSelfSignedClientCertificate("operator", time.Hour)
	require.NoError(t, err)
	otherPair, err := pki.CreateSelfSignedClientCertificate("operator", time.Hour)
	require.NoError(t, err)
	directory := filepath.Join(t.TempDir(), "operator")
	require.NoError(t, provision.WriteCredentials(directory, provision.Credentials{KeyPair: pair}))
	ownPath, otherPath := writePEMFile(t, string(pair.Certificate)), writePEMFile(t, string(otherPair.Certificate))
	grants := []client.Grant{{Rights: []client.Right{client.RightAdmin}}}
	admin := client.Principal{Name: "admin", Grants: grants, Credentials: []client.Credential{{CommonName: "operator"}}}
	spare := client.Principal{Name: "spare", Grants: grants, Credentials: []client.Credential{{TokenSHA256: "spare"}}}
	for arguments, endsAccess := range map[string]bool{
		"add viewer --grant read --pin-cert " + ownPath:        true,
		"add viewer --grant admin:gate/ --pin-cert " + ownPath: true,
		"rotate viewer --pin-cert " + ownPath:                  true,
		"rotate viewer --keep-current --pin-cert " + ownPath:   true,
		"add second --grant admin --pin-cert " + ownPath:       false,
		"rotate admin --keep-current --pin-cert " + ownPath:    false,
		"add viewer --grant read --pin-cert " + otherPath:      false,
	} {
		for _, admins := range [][]client.Principal{{admin}, {admin, spare}} {
			isRefused := endsAccess && len(admins) == 1
			useMockEndpoint(t, func(request *http.Request, _ string) (int, string) {
				if request.Method != http.MethodGet {
					assert.False(t, isRefused, "the certificate was pinned by %s", arguments)
					return http.StatusOK, mockCommitted
				}
				var response any = admin
				switch request.URL.Path {
				case "/v1/principals":
					response = map[string]any{"items": admins}
				case "/v1/principals/viewer":
					response = client.Principal{Name: "viewer", Credentials: []client.Credential{{CommonName: "viewer"}}}
				}
				encoded, err := json.Marshal(response)
				assert.NoError(t, err)
				return http.StatusOK, string(encoded)
			})
			status, stderr := runForDiagnostics(append(strings.Fields("principal "+arguments), "--credentials", directory)...)
			require.Equal(t, isRefused, status != cmdline.ExitSuccess, "%s: %s", arguments, stderr)
			require.Equal(t, isRefused, strings.Contains(stderr, "is the only admin"), "%s: %s", arguments, stderr)
		}
	}
}

func TestInterruptedPinCanBeRepeated(t *testing.T) {
	pair, err := pki.CreateSelfSignedClientCertificate("gates", time.Hour)
	require.NoError(t, err)
	_, listCredentials := useMockPrincipal(t, http.StatusGatewayTimeout, `{"error":{"code":"timeout","message":"no result"},"outcome":"unknown"}`)
	for range 2 {
		status, stderr := runForDiagnostics("principal", "rotate", "admin", "--keep-current", "--pin-cert", writePEMFile(t, string(pair.Certificate)), "--timeout", "2s")
		require.NotEqual(t, cmdline.ExitSuccess, status)
		require.Contains(t, stderr, "repeat this command")
		require.Len(t, listCredentials(), 2)
	}
}
