//go:build process

package tests

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/promotion"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// importModel is a file with every kind of row and refusal, and what one uninterrupted import of it does.
type importModel struct {
	text strings.Builder
	// committedCounts has, for each number of leading rows, how many of them commit.
	committedCounts []int
	additionCount   int
}

// generateImportModel needs the keys that TestInterruptedImportsReportWhatTheLedgerHolds puts. refusalPercent may be 0.
func generateImportModel(random *rand.Rand, name string, refusalPercent int) *importModel {
	committed := []string{
		`{"key":"container/%[1]s-%[2]d","value":"%[2]d"}`, `{"key":"container/%[1]s","value":"%[2]d"}`, `{"key":"event/%[1]s-%[2]d","value":""}`,
		`{"key":"container/%[1]s-%[2]d","delete":true}`, `{"writes":[{"key":"count/%[1]s","add":1},{"key":"count/last","value":"%[2]d"}]}`,
	}
	refused := []string{
		`{"key":"container/held","value":"%s%d"}`, `{"key":"event/existing","value":"%s%d"}`,
		`{"conditions":[{"key":"count/absent","exists":true}],"writes":[{"key":"container/%s","value":"%d"}]}`,
	}
	model := &importModel{committedCounts: []int{0}}
	for index := range 3000 + random.IntN(1000) {
		format, committedCount := refused[random.IntN(len(refused))], model.committedCounts[index]
		if random.IntN(100) >= refusalPercent {
			format, committedCount = committed[random.IntN(len(committed))], committedCount+1
		}
		model.additionCount += strings.Count(format, `"add"`)
		fmt.Fprintf(&model.text, format+"\n", name, index)
		model.committedCounts = append(model.committedCounts, committedCount)
	}
	return model
}

func TestInterruptedImportsReportWhatTheLedgerHolds(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
	admin := connectToCluster(t, cluster.GetClientOptions())
	for _, key := range []string{"hold/held/customs", "event/existing"} {
		_, err := admin.Put(ctx, key, nil)
		require.NoError(t, err)
	}
	_, err := admin.PutRules(ctx, client.RuleSet{Rules: []client.Rule{holdRule}})
	require.NoError(t, err)
	// The principal can read neither the containers nor their history.
	options, err := client.LoadCredentials(issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "clerk", "--grant", "write:container/", "--grant", "create:event/", "--grant", "read,write:count/"))
	require.NoError(t, err)
	for seed, refusalPercent := range []int{0, 1, 30} {
		random, name := rand.New(rand.NewPCG(uint64(seed), 0)), fmt.Sprint("seed", seed)
		model := generateImportModel(random, name, refusalPercent)
		rowCount := len(model.committedCounts) - 1
		for run := range 5 {
			runContext, interrupt := context.WithCancel(ctx)
			interruptAt, delay := random.IntN(rowCount), time.Duration(random.IntN(20))*time.Millisecond
			isInterrupted := run < 3
			result, err := connectToCluster(t, options).Import(runContext, strings.NewReader(model.text.String()), client.ImportOptions{OnProgress: func(progress client.ImportResult) {
				if isInterrupted && progress.ClientID != "" && progress.GetFinishedCount()+1000 > interruptAt {
					time.AfterFunc(delay, interrupt)
				}
			}})
			interrupt()
			expectedCount, reportedCount := model.committedCounts[result.GetFinishedCount()], result.CommittedCount+result.SkippedCount
			require.LessOrEqual(t, reportedCount, expectedCount, "rows reported as committed in run %d of %s: %+v", run, name, result)
			require.LessOrEqual(t, result.RefusedCount, result.GetFinishedCount()-expectedCount, "rows reported as refused in run %d of %s", run, name)
			if !isInterrupted {
				require.NoError(t, err)
				require.Equal(t, []int{rowCount, expectedCount}, []int{result.GetFinishedCount(), reportedCount}, "finished and committed rows in run %d of %s: %+v", run, name, result)
				continue
			}
			// Other writes separate the records of the runs, and follow them in the history of a key.
			_, err = admin.Import(ctx, strings.NewReader(formatRows(`{"key":"container/`+name+`","value":"%d"}`)), client.ImportOptions{Name: strconv.Itoa(run)})
			require.NoError(t, err)
		}
		item, err := admin.Get(ctx, "count/"+name)
		require.NoError(t, err)
		require.Equal(t, strconv.Itoa(model.additionCount), string(item.Value), "sum of the additions")
	}
}

func TestImportFollowsOnlyASuccessorThatHasItsRows(t *testing.T) {
	t.Parallel()
	for name, losesRows := range map[string]bool{"planned switch": false, "loss": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const rowCount = 3000
			ctx := newContext(t)
			cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
			standby := startStandby(ctx, t, cluster, localcluster.Options{NodeCount: 1})
			options, err := client.LoadCredentials(issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "clerk", "--grant", "read,write"))
			require.NoError(t, err)
			connection := connectToCluster(t, options)
			rows, hasSuccessor := strings.Repeat(`{"writes":[{"key":"count","add":1}]}`, rowCount), false
			_, err = connection.Import(ctx, strings.NewReader(rows), client.ImportOptions{AfterRestore: true, OnProgress: func(progress client.ImportResult) {
				switch finishedCount := progress.GetFinishedCount(); {
				case hasSuccessor:
				case finishedCount == 1000 && losesRows:
					waitForStandby(ctx, t, connection.GetSessionToken(), standby.Nodes...)
					killNodes(t, standby.Nodes...)
				case finishedCount == 2000 && losesRows:
					hasSuccessor = true
					killNodes(t, cluster.Nodes...)
					startNodes(t, standby.Nodes...)
					waitUntil(ctx, t, "the standby is promoted", func() bool {
						return tryJSONCommand(ctx, t, new(promotion.Result), listFailoverArguments(cluster, standby)...)
					})
				case finishedCount == 2000:
					switchToStandby(ctx, t, cluster, standby)
				}
			}})
			if losesRows {
				require.ErrorIs(t, err, client.ErrWrongLedger, "error of an import whose rows the successor lacks")
				_, err = connection.Import(ctx, strings.NewReader(rows), client.ImportOptions{AfterRestore: true})
			}
			require.NoError(t, err)
			item, err := connection.Get(ctx, "count")
			require.NoError(t, err)
			require.Equal(t, strconv.Itoa(rowCount), string(item.Value), "count of executed rows")
		})
	}
}

// checkImportOperations is a part of the check of docs/openapi.yaml.
func checkImportOperations(c apiChecker) {
	const clientID = `"client_id": "import.0123456789abcdef01234567"`
	c.checkCall(apiCall{request: "POST /v1/transactions", body: `{` + clientID + `, "request_number": 1, "writes": [{"key": "imported", "value": ""}]}`})
	c.checkCall(apiCall{request: "POST /v1/imports/search", body: `{` + clientID + `, "rows": [{"request_number": 1, "key": "a"}, {"request_number": 1, "key": "b"}]}`, status: 400, code: "invalid_request"})
	c.checkCall(apiCall{request: "POST /v1/imports/search", body: `{` + clientID + `, "rows": [{"request_number": 1, "key": "imported"}, {"request_number": 2, "key": "imported"}]}`})
}
