package health

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

// LoadMarkers reads the three markers. divergence is the reason in that of a diverged ledger, or nil.
//
// They are separate files, because release 0.2.0 must obey each of them after a rolling upgrade is reversed.
func (t *Tracker) LoadMarkers() (divergence *string, err error) {
	divergence, err = t.readMarker(datadir.DivergedFileName)
	return divergence, errors.Join(err, t.loadDamageMarker(), t.loadUnconfirmedMarker())
}

func (t *Tracker) getPath(name string) string {
	return filepath.Join(t.dataDirectory, name)
}

// readMarker returns the reason in a marker file, or nil if there is no such
// file. An unreadable marker is an error, because it may forbid service.
func (t *Tracker) readMarker(name string) (*string, error) {
	reason, err := os.ReadFile(t.getPath(name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read the marker %q: %w", name, err)
	}
	return new(string(reason)), nil
}

func (t *Tracker) loadDamageMarker() error {
	content, err := t.readMarker(datadir.DamageFileName)
	var damage *repair.Damage
	if content != nil {
		damage = new(repair.DecodeMarker(*content))
	}
	t.UpdateState(func(state *repair.State) { state.Damage = damage })
	return err
}

// RecordStoreDamage applies repair.DecideDamage, and writes the result to the marker.
func (t *Tracker) RecordStoreDamage(fault repair.Fault) {
	damage := repair.DecideDamage(t.GetState(), fault)
	if damage == nil {
		return
	}
	if t.UpdateState(func(state *repair.State) { state.Damage = damage }).Damage == nil {
		t.Metrics.DamageFound.WithLabelValues(KindStore).Inc()
	}
	t.logger.Error("store must be rebuilt", "cause", fault.Reason, "kind", damage.Kind)
	content, err := repair.EncodeMarker(*damage)
	if err == nil {
		err = durable.ReplaceFile(vfs.Default, t.getPath(datadir.DamageFileName), content)
	}
	if err != nil {
		t.logger.Error("a restart will not know of the damage", "error", err)
	}
}

// ClearDamage follows a rebuild, or the voters' confirmation of a digest mismatch.
func (t *Tracker) ClearDamage() error {
	if err := os.Remove(t.getPath(datadir.DamageFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if t.NeedsRebuild() {
		// The rebuild has replaced the snapshot files too.
		t.UpdateState(func(state *repair.State) {
			state.Damage, state.LocalRebuildRetryAt, state.HasSnapshotDamage = nil, time.Time{}, false
		})
	}
	return durable.SyncDirectory(vfs.Default, t.dataDirectory)
}

func (t *Tracker) setUnconfirmedSource(sourceID *ledger.NodeID) {
	t.UpdateState(func(state *repair.State) { state.UnconfirmedSourceID = sourceID })
}

func (t *Tracker) loadUnconfirmedMarker() error {
	content, err := t.readMarker(datadir.UnconfirmedFileName)
	if content != nil {
		sourceID, _ := strconv.ParseUint(*content, 10, 64) // An unknown source is 0.
		t.setUnconfirmedSource(new(ledger.NodeID(sourceID)))
	}
	return err
}

// RecordUnconfirmedCopy precedes the use of a file of sourceID that an absent voter could contradict.
func (t *Tracker) RecordUnconfirmedCopy(sourceID ledger.NodeID) error {
	if sourceID == 0 {
		return nil // The file is this node's own.
	}
	t.unconfirmedMutex.Lock()
	defer t.unconfirmedMutex.Unlock()
	if earlierID := t.GetState().UnconfirmedSourceID; earlierID != nil && (*earlierID == sourceID || *earlierID == 0) {
		return nil
	} else if earlierID != nil {
		sourceID = 0
	}
	t.logger.Warn("no majority of the voters can confirm the copied state now; this node votes, and serves once one has")
	if err := durable.ReplaceFile(vfs.Default, t.getPath(datadir.UnconfirmedFileName), fmt.Append(nil, uint64(sourceID))); err != nil {
		return err
	}
	t.setUnconfirmedSource(&sourceID)
	return nil
}

// MarkStoreVerified follows repair.ErrStoreConfirmed.
func (t *Tracker) MarkStoreVerified() error {
	if t.HasDigestMismatch() {
		return t.ClearDamage()
	}
	if err := os.Remove(t.getPath(datadir.UnconfirmedFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	t.setUnconfirmedSource(nil)
	return nil
}
