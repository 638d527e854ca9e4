// Package history finds the writes of one key in the ledger. Each write names
// the version of the key's previous one, so no index is needed.
package history

import (
	"bytes"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// Source passes the bodies of versions first through last to visit. A body is
// valid until the next one is read. An error, such as a timeout, ends a search.
type Source func(first, last ledger.Version, visit func(body []byte) error) error

// Visitor receives a write and its record, which are valid only during the
// call. It reports whether it accepts another.
type Visitor func(record *ledger.Record, write *ledger.Write) bool

// Query selects the writes of Key at or below MaxVersion.
type Query struct {
	Key []byte
	// LatestVersion is a write of Key after which there is none at or below
	// MaxVersion, or 0 if the key was never written.
	LatestVersion ledger.Version
	MaxVersion    ledger.Version
}

type walker struct {
	source Source
	key    []byte
	record ledger.Record
}

// VisitWrites passes the selected writes to visit, newest first, reading one record for each.
func VisitWrites(source Source, query Query, visit Visitor) error {
	w := &walker{source: source, key: query.Key}
	version, err := w.findFirstVersion(query.LatestVersion, query.MaxVersion)
	for err == nil && version != 0 {
		var write *ledger.Write
		if write, err = w.readWrite(version); err != nil || !visit(&w.record, write) {
			break
		}
		version = write.PreviousVersion
	}
	return err
}

// findFirstVersion returns the key's last write at or below maxVersion, or 0.
// It alternates two searches and takes the first result: following the links
// down from linkedVersion is short for a key that is rarely written, and reading
// the ledger backwards from maxVersion is short for one that is often written.
// The second starts at maxVersion+1, where a page of history ends.
func (w *walker) findFirstVersion(linkedVersion, maxVersion ledger.Version) (ledger.Version, error) {
	for scanEnd := maxVersion + 1; linkedVersion > maxVersion; {
		scanStart := scanEnd
		if scanEnd <= maxVersion {
			scanStart -= (scanEnd - 1) % ledger.BlockVersions
		}
		version, isFound, err := w.scanRecords(scanStart, scanEnd, maxVersion)
		if err != nil || isFound || scanStart == 1 {
			return version, err
		}
		scanEnd = scanStart - 1

		write, err := w.readWrite(linkedVersion)
		if err != nil {
			return 0, err
		}
		linkedVersion = write.PreviousVersion
	}
	return linkedVersion, nil
}

// scanRecords returns the last write at or below maxVersion that versions first through last hold or link to.
func (w *walker) scanRecords(first, last, maxVersion ledger.Version) (version ledger.Version, isFound bool, err error) {
	err = w.source(first, last, func(body []byte) error {
		write, err := w.decodeWrite(body)
		if write != nil {
			if version, isFound = w.record.ID.Version, true; version > maxVersion {
				version = write.PreviousVersion
			}
		}
		return err
	})
	return version, isFound, err
}

// readWrite reads a version that a link names into w.record.
func (w *walker) readWrite(version ledger.Version) (write *ledger.Write, err error) {
	err = w.source(version, version, func(body []byte) (err error) {
		write, err = w.decodeWrite(body)
		return err
	})
	if err == nil && (write == nil || write.PreviousVersion >= version) {
		err = fmt.Errorf("%w: record %s does not continue the history of key %.64q", ledger.ErrCorrupt, w.record.ID, w.key)
	}
	return write, err
}

// decodeWrite returns nil if the record does not write the key.
func (w *walker) decodeWrite(body []byte) (*ledger.Write, error) {
	if err := w.record.DecodeBody(body); err != nil {
		return nil, err
	}
	for index := range w.record.Writes {
		if write := &w.record.Writes[index]; bytes.Equal(write.Key, w.key) {
			return write, nil
		}
	}
	return nil, nil
}
