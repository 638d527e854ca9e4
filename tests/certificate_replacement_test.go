//go:build process

package tests

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
)

// Chosen client IDs are scoped to the principal, so a repetition under another one would execute again.
func TestClientKeepsItsPrincipalWhenItsCertificateIsReplaced(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	node, other := c.Nodes[0], c.addPrincipal("other", "--certificate", "--grant", "read,write")
	increment := client.Transaction{RequestID: client.RequestID{ClientID: "gate", Number: 1}, Writes: []client.Write{{Key: "count", Add: &client.Addition{Delta: 1}}}}
	for name, send := range map[string]func(connection *client.Client, replaceCertificate func()) error{
		"commit": func(connection *client.Client, replaceCertificate func()) error {
			_, err := connection.Commit(c.ctx, increment)
			require.NoError(t, err)
			replaceCertificate()
			_, err = connection.Commit(c.ctx, increment)
			return err
		},
		"stream": func(connection *client.Client, replaceCertificate func()) error {
			results := make(chan error, 2)
			stream := connection.NewStream(c.ctx, func(_ client.Result, err error) { results <- err })
			require.NoError(t, stream.Send(increment))
			require.NoError(t, <-results)
			replaceCertificate()
			require.NoError(t, stream.Send(increment))
			return stream.Close()
		},
		"import": func(connection *client.Client, replaceCertificate func()) error {
			_, err := connection.Import(c.ctx, strings.NewReader(formatRows(`{"key":"row/%d","value":""}`)), client.ImportOptions{OnProgress: func(progress client.ImportResult) {
				if finishedCount := progress.GetFinishedCount(); finishedCount > 0 && finishedCount < progress.RowCount {
					replaceCertificate()
				}
			}})
			return err
		},
	} {
		directory := c.addPrincipal(name, "--certificate", "--grant", "read,write")
		connection := c.newClient(c.loadOptions(directory, node))
		err := send(connection, func() {
			for _, fileName := range []string{client.CertificateFileName, client.KeyFileName} {
				content, err := os.ReadFile(filepath.Join(other, fileName))
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(filepath.Join(directory, fileName), content, 0o600))
			}
			// The restart ends every connection and TLS session.
			replaceBinaries(c.ctx, t, c.Cluster, binaryPath, node)
		})
		require.ErrorIs(t, err, client.ErrUnauthenticated, name)

		_, err = connection.Commit(c.ctx, increment)
		require.ErrorIs(t, err, client.ErrUnauthenticated, "chosen ID after %s", name)
		_, err = connection.Put(c.ctx, "new", nil)
		require.NoError(t, err, "request of the session after %s", name)
		_, err = connection.Import(c.ctx, strings.NewReader(formatRows(`{"key":"row/%d","value":""}`)), client.ImportOptions{})
		require.ErrorIs(t, err, client.ErrUnauthenticated, "import after %s", name)
	}
}
