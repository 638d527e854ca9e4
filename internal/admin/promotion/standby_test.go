package promotion

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/succession"
)

func TestCommandsPassOverForeignAndOlderNodes(t *testing.T) {
	var endpoints []string
	for _, status := range []int{http.StatusMisdirectedRequest, http.StatusNotFound, http.StatusOK} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			// The last node runs release 0.3.0.
			if body, _ := io.ReadAll(request.Body); status == http.StatusOK && strings.Contains(string(body), "base_version") {
				writer.WriteHeader(http.StatusBadRequest)
				return
			}
			writer.WriteHeader(status)
			_ = json.NewEncoder(writer).Encode(succession.State{SettingsVersion: 7})
		}))
		t.Cleanup(server.Close)
		endpoints = append(endpoints, server.URL)
	}
	target := NewCluster(client.Options{Endpoints: endpoints}, "ledger")
	defer target.Close()
	state, err := target.ChangeSettings(t.Context(), succession.SettingsChange{})
	require.NoError(t, err, "one foreign endpoint fails the command")
	require.EqualValues(t, 7, state.SettingsVersion)
	require.NoError(t, target.liftFence(t.Context(), succession.FenceChange{}))

	foreign := NewCluster(client.Options{Endpoints: endpoints[:2]}, "ledger")
	defer foreign.Close()
	_, err = foreign.GetState(t.Context())
	require.ErrorContains(t, err, "upgrade the cluster")
}
