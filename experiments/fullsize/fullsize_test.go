//go:build process

package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func runCommand(ctx context.Context, arguments ...string) (string, error) {
	var output bytes.Buffer
	command := newRootCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(&output)
	err := command.ExecuteContext(ctx)
	return output.String(), err
}

func TestLayoutHasEachKeyOnceAndTheTiersOfItsSize(t *testing.T) {
	// The ratio of keys to a delta's rows is that of the full size.
	const keyCount, deltaRowCount = 1_200_064, 100
	planned, rowCounts := planLayout(keyCount, deltaRowCount, 32, 4096), make([]int, keyCount)
	require.Len(t, planned.tiers, 3)
	require.InDelta(t, 60, len(planned.listRuns()), 3)
	require.Len(t, planLayout(keyCount, deltaRowCount, 128, 4096).tiers, 2)
	bottomRowCount := 0
	for _, listed := range planned.listRuns() {
		previous := -1
		for _, part := range listed.tables {
			for position := range planned.iteratePositions(part) {
				if position <= previous {
					t.Fatalf("position %d follows %d in table %d", position, previous, part.number)
				}
				if previous, rowCounts[position] = position, rowCounts[position]+1; listed == planned.bottom {
					bottomRowCount++
				}
			}
		}
	}
	for position, rowCount := range rowCounts {
		if rowCount != 1 {
			t.Fatalf("position %d has %d rows, expected 1", position, rowCount)
		}
	}
	require.InDelta(t, 2.0/3, float64(bottomRowCount)/keyCount, 0.05)
}

func TestCompareReportsFindsEachKindOfDifference(t *testing.T) {
	acknowledged := bench.TransactionSum{Count: 1, Checksum: 2}
	for expected, change := range map[string]func(*replicaReport){
		"has the transactions": func(report *replicaReport) { report.Transactions.Checksum++ },
		"node 2 holds other":   func(report *replicaReport) { report.Statement = "other" },
		"1.open of node 2":     func(report *replicaReport) { report.FileHashes["1.open"] = "other" },
		"cover 1 nodes":        func(report *replicaReport) { report.NodeID = 1 },
	} {
		reports := []replicaReport{
			{NodeID: 1, MemberCount: 2, Transactions: acknowledged, FileHashes: map[string]string{"1.open": "hash"}},
			{NodeID: 2, MemberCount: 2, Transactions: acknowledged, FileHashes: map[string]string{}},
		}
		require.NoError(t, compareReports(acknowledged, reports))
		change(&reports[1])
		require.ErrorContains(t, compareReports(acknowledged, reports), expected)
	}
}

func TestVerifyRefusesRowsThatDifferFromTheRecordedDigest(t *testing.T) {
	directory := t.TempDir()
	cluster, data := filepath.Join(directory, "cluster"), filepath.Join(directory, "data")
	_, err := runCommand(t.Context(), "init", cluster, "--keys", "20000", "--delta-rows", "100", "--member", "1,127.0.0.1:7501,127.0.0.1:7401")
	require.NoError(t, err)
	plan, err := readStatePlan(cluster)
	require.NoError(t, err)
	plan.ValueBytes++
	require.NoError(t, writeJSONFile(filepath.Join(cluster, statePlanName), plan))
	_, err = runCommand(t.Context(), "build", cluster, "1", data)
	require.NoError(t, err)
	_, err = runCommand(t.Context(), "verify", cluster, "1", data, filepath.Join(directory, "report"))
	require.ErrorAs(t, err, new(*store.DigestMismatchError))
}

func TestProcedureSurvivesALeaderKillAndARebuild(t *testing.T) {
	const nodeCount = 3
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	directory := t.TempDir()
	getPath := func(name string, id int) string { return filepath.Join(directory, fmt.Sprint(name, id)) }
	binary, cluster := getPath("ledgerkv", 0), getPath("cluster", 0)
	output, err := exec.CommandContext(ctx, "go", "build", "-o", binary, "../../cmd/ledgerkv").CombinedOutput()
	require.NoError(t, err, "%s", output)
	requireSuccess := func(arguments ...string) {
		output, err := runCommand(ctx, arguments...)
		require.NoError(t, err, output)
	}
	addresses, release, err := localcluster.ReserveAddresses(2 * nodeCount)
	require.NoError(t, err)
	defer release()
	require.NoError(t, os.Mkdir(getPath("archive", 0), 0o750))
	arguments := []string{"init", cluster, "--keys", "300000", "--delta-rows", "100", "--archive", getPath("archive", 0)}
	for index := range nodeCount {
		arguments = append(arguments, "--member", fmt.Sprintf("%d,%s,%s", index+1, addresses[2*index], addresses[2*index+1]))
	}
	requireSuccess(arguments...)
	for id := 1; id <= nodeCount; id++ {
		requireSuccess("build", cluster, fmt.Sprint(id), getPath("data", id))
	}

	windowFlags := []string{"--window-start", fmt.Sprint(time.Now().Unix() + 10), "--duration", "8s"}
	serveContext, stopNodes := context.WithCancel(ctx)
	var supervisors errgroup.Group
	defer func() { stopNodes(); _ = supervisors.Wait() }()
	events := make([]string, nodeCount)
	for id := 1; id <= nodeCount; id++ {
		arguments := append([]string{"serve", cluster, fmt.Sprint(id), getPath("data", id), getPath("log", id), "--binary", binary, "--kill-interval", "4s"}, windowFlags...)
		if id == nodeCount {
			arguments = append(arguments, "--wipe-at", "7s", "--evict-tables")
		}
		supervisors.Go(func() (err error) {
			events[id-1], err = runCommand(serveContext, append(arguments, "--", "--runtime-dir", getPath("runtime", id))...)
			return err
		})
	}
	var generators errgroup.Group
	results := []string{getPath("result", 0), getPath("result", 1)}
	for index, result := range results {
		generators.Go(func() error {
			_, err := runCommand(ctx, append([]string{
				"load", cluster, result, "--rate", "250", "--terminals", "20", "--read-rate", "25", "--heap-gib", "0", "--partitions", "2", "--partition", fmt.Sprint(index),
			}, windowFlags...)...)
			return err
		})
	}
	require.NoError(t, generators.Wait())
	stopNodes()
	require.NoError(t, supervisors.Wait())
	require.Contains(t, strings.Join(events, ""), `"event":"kill"`)
	require.Contains(t, events[nodeCount-1], `"event":"wipe"`)

	arguments = []string{"compare", strings.Join(results, ",")}
	for id := 1; id <= nodeCount; id++ {
		requireSuccess("verify", cluster, fmt.Sprint(id), getPath("data", id), getPath("report", id))
		arguments = append(arguments, getPath("report", id))
	}
	requireSuccess(arguments...)
}
