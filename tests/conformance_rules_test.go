//go:build process

package tests

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestConformanceOfPrefixConditions(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		credentials := issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "gate", "--grant", "read,write:hold/", "--grant", "write:container/")
		d := startDriver(ctx, t, program, conformance.Configuration{Credentials: credentials})
		newHandoff := func(prefix string, exists bool) conformance.Entry {
			return formatEntry(`{"conditions":[{"prefix":%q,"exists":%t}],"writes":[{"key":"container/C1","value":"truck"}]}`, prefix, exists)
		}
		d.putValue("hold/C10/customs", nil)
		d.runCommand(newCommit(newHandoff("hold/C1/", false), newHandoff("hold/C1", true)))
		d.requireFailure(newCommit(newHandoff("hold/C1/", true)), "condition_failed", "refused")
		d.requireFailure(newCommit(newHandoff("hold", true)), "permission_denied", "not_submitted")
		if !hasOutbox(t) {
			return
		}

		d.openOutbox(filepath.Join(t.TempDir(), "outbox"))
		d.appendEntries(newPutEntry("hold/C1/customs", nil), newHandoff("hold/C1/", false),
			formatEntry(`{"writes":[{"key":"hold/C1/customs","delete":true}]}`), newHandoff("hold/C1/", false))
		var codes []string
		for _, result := range d.runCommand(flushCommand) {
			codes = append(codes, result.Code)
		}
		require.Equal(t, []string{"", "condition_failed", "", ""}, codes)
	})
}

func TestConformanceOfRulesAndTheRightCreate(t *testing.T) {
	runWithClientsThatHave(t, featureAdministration, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		credentials := issueTerminalCredentials(ctx, t, cluster.AdminDirectory, "gate", "--grant", "read,write:container/", "--grant", "create:event/")
		admin := startDriver(ctx, t, program, conformance.Configuration{Credentials: cluster.AdminDirectory})
		gate := startDriver(ctx, t, program, conformance.Configuration{Credentials: credentials})
		newRule := func(name, write string) conformance.Command {
			return conformance.Command{Operation: conformance.AddRule, Key: name, Rule: []string{write, "hold/{id}/"}}
		}
		admin.runCommand(newRule("first", "container/{id}"))
		require.Equal(t, []conformance.Message{{Key: "first"}, {Key: "second"}}, admin.runCommand(newRule("second", "truck/{id}")))
		admin.requireFailure(newRule("third", "truck/"), "invalid_request", "refused")

		admin.putValue("hold/C1/customs", nil)
		gate.requireFailure(newCommit(newPutEntry("container/C1", nil)), "rule_violated", "refused")
		gate.putValue("event/1", nil)
		gate.requireFailure(newCommit(newPutEntry("event/1", nil)), "already_exists", "refused")
		gate.requireFailure(newCommit(formatEntry(`{"writes":[{"key":"event/1","delete":true}]}`)), "permission_denied", "not_submitted")

		gate.openOutbox(filepath.Join(t.TempDir(), "outbox"))
		gate.appendEntries(newPutEntry("container/C1", nil), newPutEntry("container/C10", nil), newPutEntry("event/2", nil), newPutEntry("event/2", nil))
		var codes []string
		for _, result := range gate.runCommand(flushCommand) {
			codes = append(codes, result.Code)
		}
		require.Equal(t, []string{"rule_violated", "", "", "already_exists"}, codes)
	})
}

func TestConformanceOfRefusals(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		d := startDriver(ctx, t, program, conformance.Configuration{Credentials: cluster.AdminDirectory})
		binary, large, hold := d.putValue("binary", []byte{0xff}), d.putValue("large", make([]byte, 5000)), d.putValue("hold/C1/customs", []byte("inspection"))
		listFailures := func(command conformance.Command) (failures []conformance.FailedCheck) {
			// A node that is slow may end the list early.
			waitUntil(ctx, t, "the list of failures is complete", func() bool {
				_, completion := d.tryCommand(command)
				require.Equal(t, "refused", completion.Outcome)
				failures = completion.Failures
				return len(failures) > 0
			})
			return failures
		}
		failures := listFailures(newCommit(formatEntry(`{"writes":[{"key":"k","value":""}],"conditions":[{"key":"large","exists":true},{"key":"binary","value":"a"},
			{"key":"absent","exists":true},{"key":"absent","exists":false},{"key":"large","exists":false},{"prefix":"hold/","exists":false},{"prefix":"other/","exists":true}]}`)))
		require.Equal(t, []conformance.FailedCheck{
			{Index: 1, Key: binary.Key, Value: binary.Value, TransactionID: binary.TransactionID},
			{Index: 2, Key: "absent"},
			{Index: 4, Key: large.Key, TransactionID: large.TransactionID},
			{Index: 5, Prefix: "hold/", Key: hold.Key, Value: hold.Value, TransactionID: hold.TransactionID},
			{Index: 6, Prefix: "other/"},
		}, failures)

		runCommand(ctx, t, "rule", "add", "hold", "--write", "container/{id}", "--requires-absent", "hold/{id}/", "--credentials", cluster.AdminDirectory)
		failures = listFailures(newCommit(formatEntry(`{"writes":[{"key":"container/C2","value":""},{"key":"container/C1","value":""}]}`)))
		require.Equal(t, []conformance.FailedCheck{{Index: 1, Rule: "hold", Prefix: "hold/C1/", Key: hold.Key, Value: hold.Value, TransactionID: hold.TransactionID}}, failures)
	})
}
