package cli

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

func TestMemberCommandsChangeOnlyTheClusterOfTheirDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	useMockEndpoint(t, func(request *http.Request, _ string) (int, string) {
		assert.Equal(t, http.MethodGet, request.Method)
		return http.StatusOK, `{"ledger_id":"other"}`
	})
	runClientCommand(t, cmdline.ExitSuccess, "", "init", "--insecure", "--name", "test", "--member", "1,a.invalid:1,a.invalid:2", "--output-dir", directory)
	for _, arguments := range [][]string{{"remove", "1"}, {"transfer-leader"}, {"add", "--peer-address", "b.invalid:1", "--client-address", "b.invalid:2"}} {
		_, stderr := runClientCommand(t, cmdline.ExitFailure, "", append([]string{"member", "--cluster-dir=" + directory}, arguments...)...)
		require.Contains(t, stderr, `the endpoints serve ledger "other"`)
	}
}
