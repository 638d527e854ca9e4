package instance

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/server/health"
)

func TestReasonsShowNoQuotedKey(t *testing.T) {
	h := &Holder{Health: health.NewTracker(t.TempDir(), slog.New(slog.DiscardHandler)), ReportsRemoval: func() bool { return false }}
	cause := fmt.Sprintf("scan prefix %q: read table 7.sst", `container/"secret\`)
	h.SetUnavailableReason("waiting: %s", cause)
	require.Equal(t, "waiting: scan prefix [redacted]: read table 7.sst", h.GetStatus().Detail)
	h.Health.UpdateState(func(state *repair.State) { state.Damage = &repair.Damage{Reason: cause} })
	require.ErrorContains(t, h.Health.CheckStore(), "scan prefix [redacted]: read table 7.sst")
}
