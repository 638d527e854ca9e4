package archiveaudit

import (
	"cmp"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/ledger"
)

// SelectChunks removes from names the chunks that hold none of versions.
func SelectChunks(names []ledger.ChunkName, versions audit.Range) []ledger.ChunkName {
	return slices.DeleteFunc(names, func(name ledger.ChunkName) bool {
		return name.IsSealed() && name.LastVersion < versions.From || versions.To != 0 && name.FirstVersion > versions.To
	})
}

// CheckChunksAreConsecutive takes the result of SelectChunks. It fails at a gap or an overlap, and if a given end of versions is in no chunk.
// It does not know where an open chunk ends.
func CheckChunksAreConsecutive(names []ledger.ChunkName, versions audit.Range) error {
	if len(names) == 0 {
		return fmt.Errorf("no chunk holds version %d", max(versions.From, 1))
	}
	next := min(cmp.Or(versions.From, names[0].FirstVersion), names[0].FirstVersion)
	for _, name := range names {
		if name.FirstVersion > next {
			return fmt.Errorf("no chunk holds versions %d to %d; select the versions on one side with --from or --to", next, name.FirstVersion-1)
		} else if name.FirstVersion < next {
			return fmt.Errorf("chunk %s overlaps the chunk that ends at version %d", name, next-1)
		}
		next = name.LastVersion + 1
	}
	if names[len(names)-1].IsSealed() && versions.To >= next {
		return fmt.Errorf("no chunk holds versions %d to %d; lower --to", next, versions.To)
	}
	return nil
}
