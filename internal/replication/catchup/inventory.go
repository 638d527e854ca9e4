package catchup

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

const inventoryFormatVersion = 1

// Inventory describes a peer's retained flush points.
type Inventory struct {
	FormatVersion int `json:"format_version"`
	// BaseIndex is the oldest flush point that every replica retains. At
	// cluster.GenesisPosition it is the empty store, which has no files.
	BaseIndex cluster.LogIndex `json:"base_index"`
	BaseFiles []File           `json:"base_files"`
	// Deltas is a chain without gaps that starts at BaseIndex or earlier. It is
	// empty only before the first flush.
	Deltas []Delta `json:"deltas"`
}

// File is an immutable file in a peer's snapshots directory.
type File struct {
	Name      string `json:"name"`
	SizeBytes int64  `json:"size_bytes"`
	// ModifiedAt, in Unix nanoseconds, distinguishes a peer's files of
	// one name. It is equal in all bases of one peer that share the file.
	ModifiedAt int64 `json:"modified_at"`
	// peerID is set for the files of a base, in which two peers can have different bytes under one name, size and time.
	peerID ledger.NodeID
}

// Delta leads from the flush point at PreviousIndex to the one at Index.
type Delta struct {
	File
	PreviousIndex cluster.LogIndex `json:"previous_index"`
	Index         cluster.LogIndex `json:"index"`
	Version       ledger.Version   `json:"version"`
	Root          ledger.Hash      `json:"root"`
}

// GetDurableIndex returns the log index of the peer's newest flush point.
func (i Inventory) GetDurableIndex() cluster.LogIndex {
	if len(i.Deltas) == 0 {
		return i.BaseIndex
	}
	return i.Deltas[len(i.Deltas)-1].Index
}

// getDurableVersion returns the last version of the peer's newest flush point, or 0 before the first.
func (i Inventory) getDurableVersion() ledger.Version {
	if len(i.Deltas) == 0 {
		return 0
	}
	return i.Deltas[len(i.Deltas)-1].Version
}

// listFiles returns the files of the base and of deltas, in a new slice.
func (i Inventory) listFiles(deltas []Delta) []File {
	files := slices.Clone(i.BaseFiles)
	for _, delta := range deltas {
		files = append(files, delta.File)
	}
	return files
}

// selectDeltasAfter returns the deltas that follow the flush point at index, if any do.
func (i Inventory) selectDeltasAfter(index cluster.LogIndex) []Delta {
	start := slices.IndexFunc(i.Deltas, func(delta Delta) bool { return delta.PreviousIndex == index })
	if start < 0 {
		return nil
	}
	return i.Deltas[start:]
}

func parseInventory(encoding []byte) (Inventory, error) {
	// A type error leaves the other fields decoded, so a newer format is named as such.
	var inventory Inventory
	err := json.Unmarshal(encoding, &inventory)
	if err != nil && inventory.FormatVersion <= inventoryFormatVersion {
		return Inventory{}, fmt.Errorf("parse inventory: %w", err)
	}
	return inventory, inventory.checkConsistency()
}

// checkConsistency also ensures that no file name leaves the staging directory.
func (i Inventory) checkConsistency() error {
	if i.FormatVersion != inventoryFormatVersion {
		return fmt.Errorf("inventory format version is %d, expected %d", i.FormatVersion, inventoryFormatVersion)
	}
	isGenesis := i.BaseIndex == cluster.GenesisPosition.Index
	if isGenesis != (len(i.BaseFiles) == 0) {
		return fmt.Errorf("base at log index %d has %d files", i.BaseIndex, len(i.BaseFiles))
	}
	for _, file := range i.BaseFiles {
		if !fs.ValidPath(file.Name) || path.Dir(file.Name) != snapshot.FormatBaseName(i.BaseIndex) || file.SizeBytes < 0 {
			return fmt.Errorf("file %.128q of %d bytes is not valid in the base at log index %d", file.Name, file.SizeBytes, i.BaseIndex)
		}
	}
	for index, delta := range i.Deltas {
		if delta.Name != snapshot.FormatDeltaName(delta.Index) || delta.SizeBytes <= 0 || delta.Index <= delta.PreviousIndex {
			return fmt.Errorf("file %.128q of %d bytes is not a valid delta from log index %d to %d", delta.Name, delta.SizeBytes, delta.PreviousIndex, delta.Index)
		}
		if index > 0 && delta.PreviousIndex != i.Deltas[index-1].Index {
			return fmt.Errorf("delta %s follows log index %d, expected %d", delta.Name, delta.PreviousIndex, i.Deltas[index-1].Index)
		}
	}
	if (!isGenesis || len(i.Deltas) > 0) && len(i.selectDeltasAfter(i.BaseIndex)) == 0 {
		return fmt.Errorf("no delta follows the base at log index %d", i.BaseIndex)
	}
	return nil
}
