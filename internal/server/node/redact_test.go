package node

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/repair"
)

func TestReasonsShowNoQuotedKey(t *testing.T) {
	n := &Node{repairs: newRepairState(), members: &memberState{}}
	cause := fmt.Sprintf("scan prefix %q: read table 7.sst", `container/"secret\`)
	n.setUnavailableReason("waiting: %s", cause)
	require.Equal(t, "waiting: scan prefix [redacted]: read table 7.sst", n.getReplicaStatus().Detail)
	n.repairs.updateState(func(state *repair.State) { state.Damage = &repair.Damage{Reason: cause} })
	require.ErrorContains(t, n.repairs.checkStore(), "scan prefix [redacted]: read table 7.sst")
}

func FuzzRedactQuotedText(f *testing.F) {
	f.Add("a\"\\\n\xff")
	f.Fuzz(func(t *testing.T, key string) {
		require.Equal(t, "key [redacted] follows [redacted].", redactQuotedText(fmt.Sprintf("key %q follows %.4q.", key, key)))
	})
}
