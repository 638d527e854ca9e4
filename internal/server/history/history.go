// Package history reads the past from the ledger: the writes of one key, and keys
// as of an earlier version. Each write names the version of the key's previous
// one, so nothing is indexed when a transaction commits.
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

// VisitWrites passes the selected writes to visit, newest first, reading one record for each.
func VisitWrites(source Source, query Query, visit Visitor) error {
	versions := map[string]ledger.Version{string(query.Key): query.LatestVersion}
	if err := findVersions(source, versions, query.MaxVersion); err != nil {
		return err
	}
	var record ledger.Record
	for version := versions[string(query.Key)]; version != 0; {
		write, err := readWrite(source, &record, query.Key, version)
		if err != nil || !visit(&record, write) {
			return err
		}
		version = write.PreviousVersion
	}
	return nil
}

// readWrite reads a version that a link of key names into record.
func readWrite(source Source, record *ledger.Record, key []byte, version ledger.Version) (write *ledger.Write, err error) {
	err = visitAllWrites(source, record, version, version, func(candidate *ledger.Write) {
		if bytes.Equal(candidate.Key, key) {
			write = candidate
		}
	})
	if err == nil && (write == nil || write.PreviousVersion >= version) {
		err = fmt.Errorf("%w: record %s does not continue the history of key %.64q", ledger.ErrCorrupt, record.ID, key)
	}
	return write, err
}
