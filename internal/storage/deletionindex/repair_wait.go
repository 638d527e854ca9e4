package deletionindex

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/checkedjson"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/ledger"
)

// repairWait is the content of Options.WaitPath. Its loss only delays a repair.
type repairWait struct {
	// FirstVersion and LastVersion are those of the oldest missing run.
	FirstVersion ledger.Version `json:"first_version"`
	LastVersion  ledger.Version `json:"last_version"`
	StartedAt    time.Time      `json:"started_at"`
}

// resumeRepairWait continues the wait that an earlier process has begun for missing, and otherwise saves the present one.
func (m *maintainer) resumeRepairWait(missing versionRange) {
	state := &m.inventory
	if !m.options.IsShared || m.options.WaitPath == "" || state.awaitedRun == missing {
		return
	}
	state.awaitedRun, state.hasNoWaitFile = missing, false
	var saved repairWait
	if content, err := os.ReadFile(m.options.WaitPath); err == nil && checkedjson.Unmarshal(content, &saved) == nil &&
		saved.FirstVersion <= missing.Last && missing.First <= saved.LastVersion {
		// A start in the future is zero.
		if startedAt := timing.ConvertToMonotonic(saved.StartedAt, time.Now()); !startedAt.IsZero() && startedAt.Before(state.completeAt) {
			state.completeAt = startedAt
		}
	}
	content, err := checkedjson.Marshal(repairWait{missing.First, missing.Last, timing.ConvertToWall(state.completeAt, time.Now())})
	if err == nil {
		err = durable.ReplaceFile(vfs.Default, m.options.WaitPath, content)
	}
	if err != nil {
		m.options.Logger.Warn("a restart would begin the wait for a repair of the deletion index again", "error", err)
	}
}

func (m *maintainer) endRepairWait() {
	state := &m.inventory
	state.completeAt, state.awaitedRun = time.Now(), versionRange{}
	if m.options.WaitPath != "" && !state.hasNoWaitFile {
		err := os.Remove(m.options.WaitPath)
		state.hasNoWaitFile = err == nil || errors.Is(err, fs.ErrNotExist)
	}
}
