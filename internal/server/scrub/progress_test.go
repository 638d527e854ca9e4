package scrub

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/storage/datadir"
)

func loadScrubProgress(path string) *Progress {
	progress := &Progress{}
	progress.LoadFile(path)
	return progress
}

func TestScrubPositionIsSavedBeforeKnownDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), datadir.ScrubFileName)
		progress := loadScrubProgress(path)
		progress.updatePosition(func(position *scrubPosition) { position.ChunkVersion, position.ChunkEndVersion = 700, 900 })
		require.NoError(t, progress.saveFile(path, 300))
		time.Sleep(time.Hour)

		restarted := loadScrubProgress(path)
		require.EqualValues(t, 300, restarted.getPosition().ChunkVersion)
		require.EqualValues(t, 900, restarted.getPosition().ChunkEndVersion)
		require.Equal(t, time.Hour, restarted.getAge(health.KindChunk), "a restart must not hide an overdue scrub")
	})
}

func TestUnreadableScrubPositionStartsOver(t *testing.T) {
	path := filepath.Join(t.TempDir(), datadir.ScrubFileName)
	for _, content := range []string{"", `{"format_version":2,"chunk_version":5}`, `{"format_version":1,"chunk_version":5,"completed_at":7}`} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		require.Zero(t, loadScrubProgress(path).getPosition().ChunkVersion, content)
	}
}

func TestDailyComparisonKeepsItsTimerAcrossRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), datadir.ScrubFileName)
		for range 4 {
			progress := loadScrubProgress(path)
			require.False(t, progress.IsComparisonDue())
			require.NoError(t, progress.saveFile(path, 0))
			time.Sleep(comparisonInterval / 4)
		}
		require.True(t, loadScrubProgress(path).IsComparisonDue())
	})
}

func TestConfirmedCopyLeavesOtherReasonsForAComparison(t *testing.T) {
	for unconfirmedStep := range 4 {
		var progress Progress
		progress.LoadFile("")
		for index, step := range []func(){progress.StartCopy, progress.MarkCopyUnconfirmed, progress.MarkCopyConfirmed} {
			if index == unconfirmedStep {
				progress.MarkStateUnconfirmed()
			}
			step()
		}
		require.Equal(t, unconfirmedStep < 3, progress.IsComparisonDue(), "due after another reason before step %d", unconfirmedStep)
	}
}
