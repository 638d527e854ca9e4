package restore

import (
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

func TestRestoreNeverPassesOverAPromotedSuccessor(t *testing.T) {
	child, _, err := ledger.NewGenesis("test", 4<<10, 1000, []ledger.NodeID{1}, 3, rand.NewChaCha8([32]byte{2}))
	require.NoError(t, err)
	register := func(ledgerID string) ledger.Write {
		settings := succession.Settings{StandbyAddresses: []string{"db:1"}, StandbyLedgers: map[string]string{"db:1": ledgerID}}
		return ledger.Write{Key: []byte(succession.SettingsKey), Value: settings.Encode()}
	}
	setFence := func(finalVersion ledger.Version) ledger.Write {
		return ledger.Write{Key: []byte(succession.FenceKey), Value: succession.Fence{FencedFor: child.LedgerID, FinalVersion: finalVersion}.Encode()}
	}
	for description, testCase := range map[string]struct {
		write              ledger.Write
		hasChild, mustFail bool
	}{
		"a final fence":                   {setFence(11), false, true},
		"a fence that is not final":       {setFence(0), false, false},
		"a standby that was not promoted": {register(child.LedgerID), false, false},
		"a promotion with loss":           {register(child.LedgerID), true, true},
		"a promotion by release 0.3.0":    {register(""), true, true},
		"an earlier restore":              {register(strings.Repeat("a", 32)), true, false},
	} {
		source := ledgerfixture.New(t).ExtendLedger(1, 'a')
		source.AppendRecord(ledger.Record{Kind: ledger.KindTransaction, Writes: []ledger.Write{testCase.write}})
		source = source.ExtendLedger(1, 'a')
		bucket := ledgerfixture.OpenBucket(t, ledgerfixture.NewLocation(source).Directory)
		options := Options{Bucket: bucket, Genesis: source.Genesis}
		options.Target = Target{OutputDirectory: filepath.Join(t.TempDir(), "cluster"), Cluster: provision.ClusterOptions{Insecure: true}, DryRun: true, IgnoreSuccessor: true}
		if testCase.hasChild {
			result, err := Run(t.Context(), options)
			require.NoError(t, err)
			child.Parent = &result.Parent
			require.NoError(t, archive.New(bucket, child.LedgerID).Initialize(t.Context(), child))
		}
		// With version 5, the evidence is in the discarded records.
		for _, options.Version = range []ledger.Version{0, 5} {
			options.IgnoreSuccessor = false
			result, err := Run(t.Context(), options)
			if testCase.mustFail {
				require.ErrorContains(t, err, child.LedgerID, "a restore passed over a successor: %s", description)
				options.IgnoreSuccessor = true
				result, err = Run(t.Context(), options)
			}
			require.NoError(t, err, description)
			require.Equal(t, testCase.mustFail || testCase.hasChild, strings.Contains(strings.Join(result.Warnings, " "), child.LedgerID), description)
		}
	}
}
