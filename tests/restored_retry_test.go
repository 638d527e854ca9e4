//go:build process

package tests

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestReusedRequestIDWithAFalseConditionConflictsAfterARestore(t *testing.T) {
	t.Parallel()
	ctx, location := newContext(t), t.TempDir()
	parent := startCluster(ctx, t, localcluster.Options{NodeCount: 1})
	connection := connectToCluster(t, parent.GetClientOptions())
	putValue := func(key, value string) client.TransactionID {
		result, err := connection.Put(ctx, key, []byte(value))
		require.NoError(t, err)
		return result.TransactionID
	}
	formatIDCondition := func(id client.TransactionID) string { return fmt.Sprintf(`"key":"count","transaction_id":"%s"`, id) }
	gateID, countID := putValue("gate", "open"), putValue("count", "1")
	testCases := []struct{ write, trueCondition, falseCondition string }{
		{`"key":"count","add":1`, formatIDCondition(countID), formatIDCondition(gateID)},
		{`"key":"count","add":1`, `"key":"count","value":"2"`, `"key":"count","value":"3"`},
		{`"key":"count","add":1`, `"key":"gate","value":"open"`, `"key":"gate","value":"closed"`},
		{`"key":"count","add":1`, `"key":"box","exists":false`, `"key":"box","exists":true`},
		{`"key":"box","value":"ship"`, `"key":"box","exists":false`, `"key":"box","exists":true`},
		{`"key":"box","value":"yard"`, `"key":"box","value":"ship"`, `"key":"box","value":"truck"`},
		{`"key":"box","delete":true`, `"key":"box","exists":true`, `"key":"box","exists":false`},
		{`"key":"box","delete":true`, `"key":"box","exists":false`, `"key":"box","value":"yard"`},
	}
	sendTransaction := func(cluster *localcluster.Cluster, index int, condition string) response {
		return sendUntilAnswered(ctx, t, cluster.Nodes[0], http.MethodPost, "/v1/transactions",
			fmt.Sprintf(`{"client_id":"gate","request_number":%d,"conditions":[{%s}],"writes":[{%s}]}`, index+1, condition, testCases[index].write))
	}
	var expectedBodies []string
	for index, testCase := range testCases {
		expectedBodies = append(expectedBodies, sendTransaction(parent, index, testCase.trueCondition).body)
		require.Contains(t, expectedBodies[index], `"committed"`)
	}
	_, err := connection.GetReceipt(ctx, putValue("gate", "closed"))
	require.NoError(t, err)
	runCommand(ctx, t, listBackupArguments(parent, location)...)
	child, _ := startChildCluster(ctx, t, parent, 1, "restore", location)
	for index, testCase := range testCases {
		assert.Equal(t, expectedBodies[index], sendTransaction(child, index, testCase.trueCondition).body)
		assert.Contains(t, sendTransaction(child, index, testCase.falseCondition).body, "request_conflict", testCase.falseCondition)
	}
}
