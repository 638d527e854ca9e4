package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

func TestLargeWritePostponesLeaderReplacement(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*leaderScript){
		"entry":   func(s *leaderScript) { s.DropMessages(From(s.leader), WithEntries()) },
		"request": func(s *leaderScript) { s.DropMessages(To(s.leader), OfKind(cluster.RequestsMessage)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startLeaderScript(t, Config{NodeCount: 3, WALSegmentBytes: 4 << 20, ChunkSizeBytes: 4 << 20})
			s.RunFor(20 * time.Second)
			term := s.leader.GetStatus().Term
			injectFault(s)
			s.successor.SubmitWithOptions(SubmitOptions{Timeout: time.Minute}, NewRequest("terminal", 1, Put("document", strings.Repeat("v", 640<<10))))
			s.RunFor(12 * time.Second)
			require.Equal(t, term, s.successor.GetStatus().Term, "the term during the transmission")
			s.RunFor(10 * time.Second)
			require.Greater(t, s.successor.GetStatus().Term, term, "the term after the transmission")
		})
	}
}
