package node

import (
	"encoding/json"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/ledger"
)

const (
	scrubFileName      = "scrub.json"
	scrubFormatVersion = 1
	// scrubSaveInterval bounds the work that a crash repeats.
	scrubSaveInterval = 5 * time.Second
)

// scrubPosition lets a pass over the chunks continue after a restart. Losing it only starts the pass over.
type scrubPosition struct {
	FormatVersion int `json:"format_version"`
	// ChunkVersion is the last version that the current pass has verified, or 0 between passes.
	ChunkVersion ledger.Version `json:"chunk_version"`
}

func (n *Node) loadScrubPosition() ledger.Version {
	var stored scrubPosition
	content, err := os.ReadFile(n.getDataPath(scrubFileName))
	if err != nil || json.Unmarshal(content, &stored) != nil || stored.FormatVersion != scrubFormatVersion {
		return 0
	}
	return stored.ChunkVersion
}

func (n *Node) saveScrubPosition(version ledger.Version) {
	if version == n.loadScrubPosition() {
		return
	}
	content, _ := json.Marshal(scrubPosition{FormatVersion: scrubFormatVersion, ChunkVersion: version})
	if err := durable.ReplaceFile(vfs.Default, n.getDataPath(scrubFileName), append(content, '\n')); err != nil {
		n.logger.Warn("a restart will repeat part of the scrub", "error", err)
	}
}
