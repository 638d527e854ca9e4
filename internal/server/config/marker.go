package config

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/checkedjson"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/ledger"
)

// A marker lies beside config.toml, where it outlasts the data directory. It can also outlast the node, if a later
// one gets the same directory, so it names its owner. Earlier releases wrote only a sentence, and read no content.
const (
	joinedFileName  = "joined"
	joinedFileText  = "This node has joined its cluster. While this file exists, an empty data directory never starts a new ledger."
	removedFileName = "removed"
	removedFileText = "This node was removed from its cluster. While this file exists, it serves nothing."
)

type markerFile struct {
	FormatVersion int           `json:"format_version"`
	LedgerID      string        `json:"ledger_id"`
	NodeID        ledger.NodeID `json:"node_id"`
	Meaning       string        `json:"meaning"`
}

// readMarker returns a zero marker if the file names no owner, or is unreadable or damaged.
func (c *Config) readMarker(name string) (marker markerFile, exists bool, err error) {
	path := filepath.Join(c.Directory, name)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return markerFile{}, false, nil
	} else if err != nil {
		return markerFile{}, false, err
	}
	content, _ := ReadTextFile(path) // Verify refuses empty content.
	if hasChecksum, err := checkedjson.Verify(content); err == nil && hasChecksum && json.Unmarshal(content, &marker) == nil {
		return marker, true, nil
	}
	return markerFile{}, true, nil
}

func (c *Config) writeMarker(name, meaning string) error {
	content, err := checkedjson.Marshal(markerFile{FormatVersion: formatVersion, LedgerID: c.Genesis.LedgerID, NodeID: c.NodeID, Meaning: meaning})
	if err != nil {
		return err
	}
	return durable.ReplaceFile(vfs.Default, filepath.Join(c.Directory, name), content)
}

// loadRemovedMarker sets IsRemoved. KnownMembership must be loaded.
func (c *Config) loadRemovedMarker() error {
	marker, exists, err := c.readMarker(removedFileName)
	if marker.LedgerID != "" {
		c.IsRemoved = marker.LedgerID == c.Genesis.LedgerID && marker.NodeID == c.NodeID
	} else {
		// If this node is newer than every member that the marker's owner knew, a peer can still report its removal.
		c.IsRemoved = exists && (c.KnownMembership.Current == nil || c.NodeID <= c.KnownMembership.Current.HighestID)
		c.HasUnownedRemovedMarker = exists && !c.IsRemoved
	}
	return err
}

// MarkRemoved makes the next Load set IsRemoved.
func (c *Config) MarkRemoved() error {
	return c.writeMarker(removedFileName, removedFileText)
}

// GetRemovedMarkerPath returns the file of MarkRemoved.
func (c *Config) GetRemovedMarkerPath() string {
	return filepath.Join(c.Directory, removedFileName)
}

// HasJoined reports whether MarkJoined was called for this ledger. A marker without an owner counts, since that is the safe error.
func (c *Config) HasJoined() (hasJoined, namesLedger bool, err error) {
	marker, exists, err := c.readMarker(joinedFileName)
	namesLedger = marker.LedgerID == c.Genesis.LedgerID
	return namesLedger || exists && marker.LedgerID == "", namesLedger, err
}

// MarkJoined makes HasJoined report true.
func (c *Config) MarkJoined() error {
	return c.writeMarker(joinedFileName, joinedFileText)
}
