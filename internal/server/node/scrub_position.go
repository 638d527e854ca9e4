package node

import (
	"cmp"
	"maps"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/checkedjson"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	scrubFormatVersion = 1
	// scrubSaveInterval bounds the work that a crash repeats.
	scrubSaveInterval = 2 * time.Second
)

// scrubKinds are the passes that a node makes over its own files.
var scrubKinds = []string{kindChunk, kindSnapshot, kindStore}

// unconfirmedTime is the scrubPosition.ComparedAt of a store with rows that neither its own hashes nor a majority vouch for. The comparison is then due.
var unconfirmedTime = time.Unix(0, 0)

// scrubPosition lets the passes continue after a restart. Losing it only starts them over.
type scrubPosition struct {
	FormatVersion int `json:"format_version"`
	// ChunkVersion is the last version that the current pass has verified, and
	// ChunkEndVersion was the end of the ledger at its start. Both are 0 between passes.
	ChunkVersion    ledger.Version   `json:"chunk_version"`
	ChunkEndVersion ledger.Version   `json:"chunk_end_version"`
	SnapshotFiles   store.FileCursor `json:"snapshot_files"`
	// IsDigestNext is set from the end of the snapshot files until the end of the digest.
	IsDigestNext bool               `json:"is_digest_next"`
	Digest       store.DigestCursor `json:"digest,omitempty"`
	// CompletedAt ends the last pass of each kind or, before that, is the node's first start.
	CompletedAt map[string]time.Time `json:"completed_at"`
	// ComparedAt is the wall time at which a majority last had this node's state hash or, before that, its first start.
	ComparedAt time.Time `json:"compared_at,omitzero"`
}

// scrubProgress holds the scrubPosition of a process, with monotonic times. It is safe for concurrent use.
type scrubProgress struct {
	loadOnce sync.Once
	// isStateUnconfirmed is set while position.ComparedAt is unconfirmedTime.
	isStateUnconfirmed atomic.Bool

	mutex     sync.Mutex
	position  scrubPosition
	isChanged bool
}

// loadFile does nothing after its first call.
func (p *scrubProgress) loadFile(path string) {
	p.loadOnce.Do(func() {
		var stored scrubPosition
		if content, err := os.ReadFile(path); err != nil || checkedjson.Unmarshal(content, &stored) != nil || stored.FormatVersion != scrubFormatVersion {
			stored = scrubPosition{FormatVersion: scrubFormatVersion}
		}
		now, completedAt := time.Now(), map[string]time.Time{}
		for _, kind := range scrubKinds {
			completedAt[kind] = cmp.Or(timing.ConvertToMonotonic(stored.CompletedAt[kind], now), now)
		}
		stored.CompletedAt, stored.ComparedAt = completedAt, cmp.Or(stored.ComparedAt, now)
		p.updatePosition(func(position *scrubPosition) { *position = stored })
	})
}

func (p *scrubProgress) getPosition() scrubPosition {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	position := p.position
	position.CompletedAt = maps.Clone(position.CompletedAt)
	return position
}

func (p *scrubProgress) updatePosition(update func(*scrubPosition)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update(&p.position)
	p.isChanged = true
	p.isStateUnconfirmed.Store(p.position.ComparedAt.Equal(unconfirmedTime))
}

func (p *scrubProgress) setComparedAt(comparedAt time.Time) {
	p.updatePosition(func(position *scrubPosition) { position.ComparedAt = comparedAt })
}

func (p *scrubProgress) isComparisonDue() bool {
	return time.Since(p.getPosition().ComparedAt).Abs() >= comparisonInterval
}

// getAge returns the time since the last complete pass of kind, or 0 before loadFile.
func (p *scrubProgress) getAge(kind string) time.Duration {
	if completedAt, isLoaded := p.getPosition().CompletedAt[kind]; isLoaded {
		return time.Since(completedAt)
	}
	return 0
}

// saveFile stores a ChunkVersion of at most maxChunkVersion.
func (p *scrubProgress) saveFile(path string, maxChunkVersion ledger.Version) error {
	p.mutex.Lock()
	isChanged := p.isChanged
	p.isChanged = false
	p.mutex.Unlock()
	if !isChanged {
		return nil
	}
	position := p.getPosition()
	position.ChunkVersion = min(position.ChunkVersion, maxChunkVersion)
	for kind, completedAt := range position.CompletedAt {
		position.CompletedAt[kind] = timing.ConvertToWall(completedAt, time.Now())
	}
	content, err := checkedjson.Marshal(position)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(vfs.Default, path, content)
}

// recordUnhashedTables implements store.Options.OnUnhashedTables. A store must open on a full disk, and the scrub then saves the position.
func (n *Node) recordUnhashedTables() error {
	path := n.getDataPath(datadir.ScrubFileName)
	n.repairs.scrubs.loadFile(path)
	n.repairs.scrubs.setComparedAt(unconfirmedTime)
	err := n.repairs.scrubs.saveFile(path, 0)
	if durable.IsDiskFull(err) {
		n.repairs.scrubs.setComparedAt(unconfirmedTime)
		return nil
	}
	return err
}

func (m *maintainer) saveScrubPosition() {
	// Damage is known only in memory, so the position that is saved stays before it.
	maxChunkVersion := ledger.Version(math.MaxUint64)
	if damaged := m.listDamagedChunks(); len(damaged) > 0 {
		maxChunkVersion = damaged[0].FirstVersion - 1
	}
	if err := m.repairs.scrubs.saveFile(m.getDataPath(datadir.ScrubFileName), maxChunkVersion); err != nil {
		m.logger.Warn("a restart will repeat part of the scrub", "error", err)
	}
}
