//go:build process

package tests

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestConformanceOfRetentionAndDeleteByPrefix(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		admin, d := connectToCluster(t, cluster.GetClientOptions()), startDriver(ctx, t, program, conformance.Configuration{Credentials: cluster.AdminDirectory})
		newChange := func(prefix string, seconds uint64, confirm string) conformance.Command {
			return conformance.Command{Operation: conformance.SetRetention, Key: prefix, Number: seconds, Confirm: confirm}
		}
		d.requireFailure(newChange("log/", 3600, ""), "confirmation_required", "not_submitted")
		require.Equal(t, []conformance.Message{{Key: "log/", Sequence: 3600}}, d.runCommand(newChange("log/", 3600, "log/")))
		require.Equal(t, []conformance.Message{{Key: "log/", Sequence: 7200}}, d.runCommand(newChange("log/", 7200, "")))
		require.Empty(t, d.runCommand(newChange("log/", 0, "")))

		through := putNumberedKeys(ctx, t, admin, "container/", 1200)
		putNumberedKeys(ctx, t, admin, "container/later/", 3)
		_, err := admin.Put(ctx, "hold/0700/customs", nil)
		require.NoError(t, err)
		_, err = admin.PutRules(ctx, client.RuleSet{Rules: []client.Rule{holdRule}})
		require.NoError(t, err)
		deletion := conformance.Command{Operation: conformance.DeletePrefix, Key: "container/", Confirm: "container", Position: through.String()}
		d.requireFailure(deletion, "confirmation_required", "not_submitted")
		// The refusal follows a page with has_more.
		deletion.Confirm = deletion.Key
		d.requireFailure(deletion, "rule_violated", "unknown")
		require.Equal(t, 503, countPrefixKeys(ctx, t, admin, "container/", client.TransactionID{}))
		deletion.Scan.StartAfter = "container/0700"
		require.Equal(t, []conformance.Message{{Sequence: 499}}, d.runCommand(deletion))
		deletion.Position = ""
		require.Equal(t, []conformance.Message{{Sequence: 3}}, d.runCommand(deletion))
	})
}
