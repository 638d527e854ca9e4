package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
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
	*ledgercopy.Reader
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
func mergeLedger(ctx context.Context, copies *ledgercopy.Reader, directory string, first, last ledger.Version) (*mergedLedger, error) {
	m := &mergedLedger{Reader: copies, directory: directory}
	if err := durable.CreateDirectoryIfMissing(vfs.Default, directory, restore.DirectoryMode); err != nil {
		return nil, err
	}
	for first != 0 && first <= last {
		damage := m.writeConsecutiveChunks(ctx, first, last)
		if damage != nil && !errors.Is(damage, ledgercopy.ErrRecordsUnreadable) {
			return nil, damage
		}
		if first = m.FindNextStart(max(first, m.lastID.Version+1)); damage != nil || first != 0 && m.lastID.Version < last {
			m.gaps = append(m.gaps, ledgerGap{m.lastID.Version, cmp.Or(damage, ledgercopy.NewGapError(m.lastID.Version+1))})
		}
	}
	return m, durable.SyncDirectory(vfs.Default, directory)
}

func (m *mergedLedger) writeConsecutiveChunks(ctx context.Context, first, last ledger.Version) error {
	header, err := m.FindHeader(ctx, first)
	if err == nil && m.lastID.IsZero() && first > m.Genesis.GetFirstAvailableVersion() {
		err = durable.ReplaceFile(vfs.Default, m.directory+ledger.PrunedMarkerSuffix, header.AppendEncoding(nil, m.Genesis))
	}
	if err == nil && m.openPath != "" {
		// In the middle of the ledger, an incomplete chunk leaves a gap.
		err, m.openPath = os.Remove(m.openPath), ""
	}
	if err != nil {
		return err
	}
	for content := []byte(nil); ; {
		content = header.AppendEncoding(content[:0], m.Genesis)
		end, err := m.ReadChunk(ctx, &header, last, func(frame []byte, _ *ledger.ChunkHeader) error {
			content = append(content, frame...)
			return nil
		})
		if err != nil {
			return err
		}
		name := ledger.ChunkName{FirstVersion: header.GetFirstVersion()}
		header = *end.Builder.GetNextHeader()
		m.lastID, m.root = header.GetPreviousID(), header.Tree.GetRootHash()
		if !end.IsSealed {
			m.openPath = filepath.Join(m.directory, name.String())
			return cmp.Or(durable.ReplaceFile(vfs.Default, m.openPath, content), end.Damage)
		}
		name.LastVersion = m.lastID.Version
		if err := m.writeSealedChunk(name, end.Builder.AppendFooter(content)); err != nil {
			return err
		}
	}
}

// writeSealedChunk links an intact file if there is one, which takes no space.
func (m *mergedLedger) writeSealedChunk(name ledger.ChunkName, content []byte) error {
	path := filepath.Join(m.directory, name.String())
	for _, candidate := range m.ListCopies(name.FirstVersion) {
		if !candidate.IsFile || candidate.Name != name {
			continue
		}
		if stored, err := os.ReadFile(candidate.Location); err == nil && bytes.Equal(stored, content) {
			return vfs.LinkOrCopy(vfs.Default, candidate.Location, path)
		}
	}
	return durable.ReplaceFile(vfs.Default, path, content)
}

func (m *mergedLedger) getEnd() ledger.Checkpoint {
	return ledger.Checkpoint{Version: m.lastID.Version, Root: m.root}
}
