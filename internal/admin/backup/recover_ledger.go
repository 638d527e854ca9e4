package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/ledger"
)

// ledgerGap is a point at which no copy continues the ledger, although later records exist.
type ledgerGap struct {
	// lastVersion precedes the gap.
	lastVersion ledger.Version
	cause       error
}

// mergedLedger is a ledger directory with each record from whichever copy has it intact.
type mergedLedger struct {
	*ledgerCopies
	directory string
	lastID    ledger.TransactionID
	root      ledger.Hash
	// gaps is in ascending order. The last one may follow lastID.
	gaps []ledgerGap
	// loss is why the records after lastID are omitted, or nil.
	loss error
	// openPath is the incomplete chunk that ends at lastID, or is empty.
	openPath string
}

// mergeLedger writes the chunks from the one that starts at first, at most through version last.
func mergeLedger(ctx context.Context, copies *ledgerCopies, directory string, first, last ledger.Version) (*mergedLedger, error) {
	m := &mergedLedger{ledgerCopies: copies, directory: directory}
	if err := durable.CreateDirectoryIfMissing(vfs.Default, directory, directoryMode); err != nil {
		return nil, err
	}
	for first != 0 && first <= last {
		damage := m.writeConsecutiveChunks(ctx, first, last)
		if damage != nil && !errors.Is(damage, errRecordsUnreadable) {
			return nil, damage
		}
		if first = m.findNextStart(max(first, m.lastID.Version+1)); damage != nil || first != 0 && m.lastID.Version < last {
			m.gaps = append(m.gaps, ledgerGap{m.lastID.Version, cmp.Or(damage, newGapError(m.lastID.Version+1))})
		}
	}
	return m, durable.SyncDirectory(vfs.Default, directory)
}

func (m *mergedLedger) writeConsecutiveChunks(ctx context.Context, first, last ledger.Version) error {
	header, err := m.findHeader(ctx, first)
	if err == nil && m.lastID.IsZero() && first > m.genesis.GetFirstAvailableVersion() {
		err = durable.ReplaceFile(vfs.Default, m.directory+ledger.PrunedMarkerSuffix, header.AppendEncoding(nil, m.genesis))
	}
	if err == nil && m.openPath != "" {
		// In the middle of the ledger, an incomplete chunk leaves a gap.
		err, m.openPath = os.Remove(m.openPath), ""
	}
	if err != nil {
		return err
	}
	for content := []byte(nil); ; {
		content = header.AppendEncoding(content[:0], m.genesis)
		end, err := m.readChunk(ctx, &header, last, func(frame []byte, _ *ledger.ChunkHeader) error {
			content = append(content, frame...)
			return nil
		})
		if err != nil {
			return err
		}
		name := ledger.ChunkName{FirstVersion: header.GetFirstVersion()}
		header = *end.builder.GetNextHeader()
		m.lastID, m.root = header.GetPreviousID(), header.Tree.GetRootHash()
		if !end.isSealed {
			m.openPath = filepath.Join(m.directory, name.String())
			return cmp.Or(durable.ReplaceFile(vfs.Default, m.openPath, content), end.damage)
		}
		name.LastVersion = m.lastID.Version
		if err := m.writeSealedChunk(name, end.builder.AppendFooter(content)); err != nil {
			return err
		}
	}
}

// writeSealedChunk links an intact file if there is one, which takes no space.
func (m *mergedLedger) writeSealedChunk(name ledger.ChunkName, content []byte) error {
	path := filepath.Join(m.directory, name.String())
	for _, candidate := range m.listCopies(name.FirstVersion) {
		if !candidate.isFile || candidate.name != name {
			continue
		}
		if stored, err := os.ReadFile(candidate.location); err == nil && bytes.Equal(stored, content) {
			return vfs.LinkOrCopy(vfs.Default, candidate.location, path)
		}
	}
	return durable.ReplaceFile(vfs.Default, path, content)
}

// findLocalStart returns the first version of the chunk files that lead without a gap to the one that starts at first.
func (l *ledgerCopies) findLocalStart(first ledger.Version) ledger.Version {
	for _, candidate := range slices.Backward(l.copies) {
		if candidate.isFile && candidate.name.IsSealed() && candidate.name.LastVersion == first-1 {
			first = candidate.name.FirstVersion
		}
	}
	return first
}

func (m *mergedLedger) getEnd() ledger.Checkpoint {
	return ledger.Checkpoint{Version: m.lastID.Version, Root: m.root}
}
