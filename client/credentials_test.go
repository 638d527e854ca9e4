package client

import (
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCredentialsDirectoryAuthenticatesAndResumes(t *testing.T) {
	requests := make(chan *http.Request, 2)
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requests <- request
		writer.Header().Set("Connection", "close")
		_, _ = io.WriteString(writer, "{}")
	}))
	defer server.Close()
	directory := t.TempDir()
	_, err := LoadCredentials(directory)
	require.ErrorContains(t, err, "has none of the files")
	for name, content := range map[string]string{
		AuthorityFileName: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})),
		EndpointsFileName: server.URL + "\r\n", TokenFileName: "\ufeffsecret\r\n",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	options, err := LoadCredentials(directory)
	require.NoError(t, err)
	c, err := New(options)
	require.NoError(t, err)
	defer c.Close()
	for _, isResumed := range []bool{false, true} {
		_, err = c.GetStatus(t.Context())
		require.NoError(t, err)
		request := <-requests
		require.Equal(t, "Bearer secret", request.Header.Get("Authorization"))
		require.Equal(t, isResumed, request.TLS.DidResume)
	}
}

// New opens no connection.
func TestNewRefusesToExposeAToken(t *testing.T) {
	_, err := New(Options{Endpoints: []string{"http://db1.example:7400"}, Token: "secret"})
	require.ErrorContains(t, err, "unencrypted")
	_, err = New(Options{Endpoints: []string{"https://db1.example:7400"}, Token: "secret\r\nHeader: value"})
	require.ErrorContains(t, err, "control character")
	require.NotContains(t, err.Error(), "secret")
}
