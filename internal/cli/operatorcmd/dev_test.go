package operatorcmd

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/devcluster"
)

func TestDevPrintsCommandsForItsEndpoints(t *testing.T) {
	var output strings.Builder
	printDevCluster(&output, "data", []devcluster.NodeStatus{
		{ID: 1, Endpoint: "http://127.0.0.1:9001", ProcessID: 101, LogPath: "data/node-1/serve.log"},
		{ID: 2, Endpoint: "http://127.0.0.1:9002", ProcessID: 102, LogPath: "data/node-2/serve.log"},
	}, true)
	require.Contains(t, output.String(), "Resumed a 2-node cluster in data.")
	require.Regexp(t, `2 +http://127.0.0.1:9002 +102 +data/node-2/serve.log`, output.String())
	require.Contains(t, output.String(), "curl -X PUT http://127.0.0.1:9001/v1/kv/")
	require.Contains(t, output.String(), "ledgerkv status --endpoints http://127.0.0.1:9001,http://127.0.0.1:9002\n")
}
