package succession

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestCancellationVoidsADelayedFence(t *testing.T) {
	for _, isDeliveredEarly := range []bool{false, true} {
		var fence Fence
		sendChange := func(change FenceChange) error {
			value, needsWrite, err := fence.PlanWrite(change)
			if needsWrite {
				fence = DecodeFence(value, fence.FenceVersion+1)
			}
			return err
		}
		delayed := FenceChange{SuccessorID: "a", IsFenced: true, BaseVersion: new(ledger.Version)}
		if isDeliveredEarly {
			require.NoError(t, sendChange(delayed))
			require.NoError(t, sendChange(delayed), "a repetition fails")
		}
		cancellation := FenceChange{SuccessorID: "a", BaseVersion: new(fence.FenceVersion)}
		require.NoError(t, sendChange(cancellation))
		require.NoError(t, sendChange(cancellation), "a repetition fails")
		require.Error(t, sendChange(delayed), "a delayed fence outlasts its cancellation")
		require.Empty(t, fence.FencedFor)
		require.NoError(t, sendChange(FenceChange{SuccessorID: "a", IsFenced: true, BaseVersion: new(fence.FenceVersion)}))
		require.Error(t, sendChange(cancellation), "a delayed cancellation lifts a later fence")
	}
}

func TestStandbyLedgersFollowTheAddresses(t *testing.T) {
	first, second := strings.Repeat("a", 32), strings.Repeat("b", 32)
	settings := Settings{PublicKey: GetPublicKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))}
	for _, change := range []SettingsChange{
		{AddedAddresses: []string{"a:1", "b:1", "c:1"}, StandbyLedgerID: first}, {AddedAddresses: []string{"d:1", "b:1"}, StandbyLedgerID: second}, {RemovedAddresses: []string{"a:1"}},
	} {
		var err error
		settings, err = settings.ApplyChange(change)
		require.NoError(t, err)
	}
	require.Equal(t, []string{"b:1", "c:1", "d:1"}, settings.StandbyAddresses)
	require.Equal(t, map[string]string{"b:1": second, "c:1": first, "d:1": second}, settings.StandbyLedgers)
	require.Empty(t, settings.AddStatement("").StandbyLedgers)
	_, err := settings.ApplyChange(SettingsChange{StandbyLedgerID: "x"})
	require.Error(t, err)
}
