//go:build process

package tests

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestRepeatedImportOfMixedRowsSendsBatches(t *testing.T) {
	t.Parallel()
	const pairCount = 100
	gateway := startGateway(t, startCluster(newContext(t), t, localcluster.Options{NodeCount: 1}).Nodes[0].Endpoint)
	var rows strings.Builder
	for index := range pairCount {
		fmt.Fprintf(&rows, `{"key":"a/%d","value":""} {"client_id":"gate","request_number":%[1]d,"writes":[{"key":"b","value":""}]}`+"\n", index+1)
	}
	connection := newClient(t, gateway.url)
	requireImportCounts(t, connection, rows.String(), client.ImportOptions{}, 2*pairCount, 0, 0, 0)
	gateway.requestCount.Store(0)
	requireImportCounts(t, connection, rows.String(), client.ImportOptions{}, 0, 2*pairCount, 0, 0)
	require.Less(t, gateway.requestCount.Load(), int64(pairCount/4), "requests of the second run")
}
