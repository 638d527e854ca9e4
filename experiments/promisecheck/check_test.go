//go:build process

package main

import (
	"context"
	"errors"
	"flag"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func runProgram(ctx context.Context, t *testing.T, name string, arguments ...string) []byte {
	command := exec.CommandContext(ctx, name, arguments...)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	return output
}

func startCluster(ctx context.Context, t *testing.T, options localcluster.Options) *localcluster.Cluster {
	options.Directory, options.UseTLS = t.TempDir(), true
	cluster, err := localcluster.StartCluster(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	return cluster
}

// recordLeaderKill records until every violation has a candidate that follows the restart of the leader.
func recordLeaderKill(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) []*operation {
	options := cluster.GetClientOptions()
	r, recordErrors := newRecorder(options.Endpoints, options.Token, options.TLSConfig), make(chan error, 1)
	workloadContext, stopWorkload := context.WithCancel(ctx)
	defer stopWorkload()
	go func() { recordErrors <- r.recordWorkload(workloadContext, 8, time.Minute) }()
	waitForOperation := func(firstIndex int, isCandidate func(*operation) bool) {
		for !slices.ContainsFunc(r.listOperations()[firstIndex:], isCandidate) {
			require.NoError(t, ctx.Err())
			time.Sleep(50 * time.Millisecond)
		}
	}
	waitForOperation(0, isLeaderStatus)
	waitForOperation(0, isRevocation)
	leader, err := cluster.WaitForLeader(ctx)
	require.NoError(t, err)
	require.NoError(t, errors.Join(leader.Kill(), leader.Start(), cluster.WaitUntilReady(ctx)))
	firstIndex := len(r.listOperations())
	for _, violation := range operationViolations {
		waitForOperation(firstIndex, violation.isCandidate)
	}
	waitForOperation(firstIndex, selectOperations(kindWrite, modeStream, http.StatusOK))
	waitForOperation(firstIndex, func(o *operation) bool { return isCommit(o) && o.Principal == creatorName })
	waitForOperation(firstIndex, func(o *operation) bool {
		return isCommit(o) && slices.ContainsFunc(o.Transaction.Writes, func(change write) bool { return strings.HasPrefix(change.Key, guardedKeyPrefix) })
	})
	for hasCut := false; !hasCut; time.Sleep(50 * time.Millisecond) {
		require.NoError(t, ctx.Err())
		r.streamResponse(0, request{path: "/v1/retention"}, attemptTimeout, func(_ int, body io.Reader) {
			content, _ := io.ReadAll(body) // After an error, the next request asks again.
			hasCut = regexp.MustCompile(`"expired_through":[1-9]`).Match(content)
		})
	}
	stopWorkload()
	require.NoError(t, <-recordErrors)
	return r.listOperations()
}

// alterCandidates alters the only candidate, or else every second one, so that the others can contradict them.
func (v operationViolation) alterCandidates(operations []*operation) []*operation {
	altered, candidateCount := slices.Clone(operations), 0
	for index, o := range operations {
		if v.isCandidate(o) {
			if candidateCount++; candidateCount%2 == 1 {
				altered[index] = new(*o)
				v.alter(altered[index])
			}
		}
	}
	return altered
}

func TestEveryRulePassesOnAClusterAndDetectsItsViolation(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	directory := t.TempDir()
	binary, historyPath, exportPath := filepath.Join(directory, "ledgerkv"), filepath.Join(directory, "history"), filepath.Join(directory, "export")
	runProgram(ctx, t, "go", "build", "-o", binary, "../../cmd/ledgerkv")
	cluster, backupDirectory := startCluster(ctx, t, localcluster.Options{Binary: binary, NodeCount: 3}), t.TempDir()
	input := checkInput{operations: recordLeaderKill(ctx, t, cluster)}
	backupTime := time.Now()
	runProgram(ctx, t, binary, "backup", backupDirectory, "--credentials", cluster.AdminDirectory)
	require.NoError(t, cluster.Stop(ctx))
	export := runProgram(ctx, t, binary, "audit", "export", "--archive", backupDirectory, "--trust", cluster.TrustPath)
	file, err := os.Create(historyPath)
	require.NoError(t, errors.Join(err, writeOperations(file, input.operations), file.Close(), os.WriteFile(exportPath, export, 0o600)))
	require.NoError(t, runCheck(flag.NewFlagSet("check", flag.ContinueOnError), []string{"-history", historyPath, "-export", exportPath, "-trust", cluster.TrustPath}, t.Output()))
	if testing.Short() {
		return // The race detector has seen the recorder, and the checker runs on one goroutine.
	}

	input.records, err = readJSONLines[transaction](exportPath)
	require.NoError(t, err)
	options := checkOptions{adminName: "admin", maxArchiveLag: 10 * time.Second, allowsFirstRelease: true}
	options.memberKeys, err = readMemberKeys(cluster.TrustPath)
	require.NoError(t, err)
	// Verifying receipts is most of a check's cost.
	firstReceipt := input.operations[slices.IndexFunc(input.operations, isReceipt)]
	input.operations = slices.DeleteFunc(input.operations, func(o *operation) bool { return isReceipt(o) && o != firstReceipt })
	untestedRules := slices.Clone(allRules)
	requireViolation := func(violated *rule, results *ruleResults) {
		require.ErrorContains(t, results.printResults(io.Discard, violated.scope), "violated: "+violated.description)
		untestedRules = slices.DeleteFunc(untestedRules, func(other *rule) bool { return other == violated })
	}
	require.NoError(t, checkHistory(input.operations, input.records, options).printResults(io.Discard, scopeCheck))
	require.ErrorContains(t, newRuleResults().printResults(io.Discard, scopeCheck), "never evaluated")
	for _, violation := range operationViolations {
		requireViolation(violation.rule, checkHistory(violation.alterCandidates(input.operations), input.records, options))
	}
	for violated, alter := range inputViolations {
		altered, alteredOptions := checkInput{operations: slices.Clone(input.operations), records: slices.Clone(input.records)}, options
		alter(&altered, &alteredOptions)
		requireViolation(violated, checkHistory(altered.operations, altered.records, alteredOptions))
	}

	child := startCluster(ctx, t, localcluster.Options{Binary: binary, NodeCount: 1, CreateCommand: []string{"restore", backupDirectory, "--trust", cluster.TrustPath}})
	childKeys, err := readMemberKeys(child.TrustPath)
	require.NoError(t, err)
	r := newRecorder(child.GetEndpoints(), cluster.GetClientOptions().Token, child.GetClientOptions().TLSConfig)
	observed, err := r.probeRestoredCluster(ctx, input.operations, input.records, backupTime)
	require.NoError(t, errors.Join(err, checkRestoration(observed, childKeys).printResults(t.Output(), scopeRestored)))
	for _, violation := range restorationViolations {
		requireViolation(violation.rule, checkRestoration(restoration{observed.requiredOperations, observed.keptRecords, violation.alterCandidates(observed.probes)}, childKeys))
	}
	observed.keptRecords = observed.keptRecords[slices.IndexFunc(observed.keptRecords, (*transaction).isRequest)+1:]
	requireViolation(ruleRestoredWrite, checkRestoration(observed, childKeys))
	require.Empty(t, untestedRules)
}
