package scrub

import (
	"cmp"
	"maps"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"hubbard.example/ledgerkv/internal/base/checkedjson"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/base/metric"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/server/health"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	scrubFormatVersion = 1
	// scrubSaveInterval bounds the work that a crash repeats.
	scrubSaveInterval = 2 * time.Second
	// comparisonInterval is the longest time without a comparison of the state with the voters'.
	comparisonInterval = 24 * time.Hour
)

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

// Progress holds the scrubPosition of a process, with monotonic times. It is safe for concurrent use.
type Progress struct {
	// storeDueAt and chunksDueAt each belong to one pass of the open replica.
	storeDueAt, chunksDueAt time.Time

	loadOnce sync.Once
	// isStateUnconfirmed is set while position.ComparedAt is unconfirmedTime.
	isStateUnconfirmed atomic.Bool

	mutex     sync.Mutex
	position  scrubPosition
	isChanged bool
	// comparedAtBeforeCopy is what position.ComparedAt would be without the calls of MarkCopyUnconfirmed since StartCopy, or zero.
	comparedAtBeforeCopy time.Time
}

// LoadFile does nothing after its first call.
func (p *Progress) LoadFile(path string) {
	p.loadOnce.Do(func() {
		var stored scrubPosition
		if content, err := os.ReadFile(path); err != nil || checkedjson.Unmarshal(content, &stored) != nil || stored.FormatVersion != scrubFormatVersion {
			stored = scrubPosition{FormatVersion: scrubFormatVersion}
		}
		now, completedAt := time.Now(), map[string]time.Time{}
		for _, kind := range health.ScrubKinds {
			completedAt[kind] = cmp.Or(timing.ConvertToMonotonic(stored.CompletedAt[kind], now), now)
		}
		stored.CompletedAt, stored.ComparedAt = completedAt, cmp.Or(stored.ComparedAt, now)
		p.updatePosition(func(position *scrubPosition) { *position = stored })
	})
}

func (p *Progress) getPosition() scrubPosition {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	position := p.position
	position.CompletedAt = maps.Clone(position.CompletedAt)
	return position
}

func (p *Progress) updatePosition(update func(*scrubPosition)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update(&p.position)
	p.isChanged = true
	p.isStateUnconfirmed.Store(p.position.ComparedAt.Equal(unconfirmedTime))
}

// MarkStateCompared records that a majority has this node's state hash.
func (p *Progress) MarkStateCompared() {
	p.updatePosition(func(position *scrubPosition) { position.ComparedAt = time.Now() })
}

// MarkStateUnconfirmed makes the comparison due, because neither the node's own hashes nor a majority vouch for some rows.
func (p *Progress) MarkStateUnconfirmed() {
	p.updatePosition(func(position *scrubPosition) {
		position.ComparedAt, p.comparedAtBeforeCopy = unconfirmedTime, time.Time{}
	})
}

// StartCopy precedes the calls of MarkCopyUnconfirmed that one MarkCopyConfirmed reverts.
func (p *Progress) StartCopy() {
	p.updatePosition(func(position *scrubPosition) { p.comparedAtBeforeCopy = position.ComparedAt })
}

// MarkCopyUnconfirmed is MarkStateUnconfirmed for a copied file whose hash the voters can confirm later.
func (p *Progress) MarkCopyUnconfirmed() {
	p.updatePosition(func(position *scrubPosition) { position.ComparedAt = unconfirmedTime })
}

// MarkCopyConfirmed records that a majority has confirmed each such file. The comparison stays due if it is for another reason.
func (p *Progress) MarkCopyConfirmed() {
	p.updatePosition(func(position *scrubPosition) {
		position.ComparedAt = cmp.Or(p.comparedAtBeforeCopy, position.ComparedAt)
	})
}

// IsStateUnconfirmed takes no lock.
func (p *Progress) IsStateUnconfirmed() bool {
	return p.isStateUnconfirmed.Load()
}

// MakePassesDue lets the next replica scrub at once. No replica may be open.
func (p *Progress) MakePassesDue() {
	p.storeDueAt, p.chunksDueAt = time.Time{}, time.Time{}
}

// IsComparisonDue reports whether comparisonInterval has passed since a majority last had this node's state hash.
func (p *Progress) IsComparisonDue() bool {
	return time.Since(p.getPosition().ComparedAt).Abs() >= comparisonInterval
}

// getAge returns the time since the last complete pass of kind, or 0 before LoadFile.
func (p *Progress) getAge(kind string) time.Duration {
	if completedAt, isLoaded := p.getPosition().CompletedAt[kind]; isLoaded {
		return time.Since(completedAt)
	}
	return 0
}

// saveFile stores a ChunkVersion of at most maxChunkVersion.
func (p *Progress) saveFile(path string, maxChunkVersion ledger.Version) error {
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

// RecordUnhashedTables implements store.Options.OnUnhashedTables. A store must open on a full disk, and the scrub then saves the position.
func (p *Progress) RecordUnhashedTables(path string) error {
	p.LoadFile(path)
	p.MarkStateUnconfirmed()
	err := p.saveFile(path, 0)
	if durable.IsDiskFull(err) {
		p.MarkStateUnconfirmed()
		return nil
	}
	return err
}

// ListCollectors returns the gauges of the position and of the passes' ages.
func (p *Progress) ListCollectors() []prometheus.Collector {
	collectors := []prometheus.Collector{metric.NewGauge("scrub_chunk_end_version", "Version at which the current pass over the chunks ends, or 0 between passes.",
		func() float64 { return float64(p.getPosition().ChunkEndVersion) })}
	for _, kind := range health.ScrubKinds {
		collectors = append(collectors, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Namespace: "ledgerkv", Name: "scrub_age_seconds", ConstLabels: prometheus.Labels{"kind": kind},
			Help: "Time since the last complete scrub pass or the node's first start, by kind.",
		}, func() float64 { return p.getAge(kind).Seconds() }))
	}
	return collectors
}
