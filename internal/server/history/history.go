// Package history reads the past from the ledger: the writes of one key, and keys
// as of an earlier version. Each write names the version of the key's previous
// one, so nothing is indexed when a transaction commits. A DeleteFinder bridges
// the deletes whose tombstones had expired.
package history

import (
	"bytes"
	"cmp"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// Source passes the bodies of versions first through last to visit. A body is
// valid until the next one is read. An error, such as a timeout, ends a search.
type Source func(first, last ledger.Version, visit func(body []byte) error) error

// Visitor receives a write and its record, which are valid only during the
// call. It reports whether it accepts another. isOldest is set only if the key certainly has no earlier write.
type Visitor func(record *ledger.Record, write *ledger.Write, isOldest bool) bool

// Query selects the writes of Key at or below MaxVersion.
type Query struct {
	Key []byte
	// LatestVersion is a write of Key after which there is none at or below
	// MaxVersion, or 0 if the store lacks the key.
	LatestVersion ledger.Version
	MaxVersion    ledger.Version
}

// VisitWrites passes the selected writes to visit, newest first, reading one record for each.
func (g *Getter) VisitWrites(openSource SourceFactory, newFinder DeleteFinderFactory, query Query, visit Visitor) error {
	source, release := openSource()
	defer release()
	// record aliases the last body, so it is empty once findDelete has released the source.
	var record ledger.Record
	findDelete := newFinder(func() {
		record = ledger.Record{}
		release()
	})
	key, firstVersion := query.Key, ledger.GenesisID.Version
	versions := map[string]ledger.Version{string(key): cmp.Or(query.LatestVersion, afterAllVersions)}
	var err error
	if versions[string(key)] > query.MaxVersion {
		err = g.continueSearch(source, findDelete, versions, query.MaxVersion)
	}
	version := versions[string(key)]
	if err == nil && version == 0 {
		version, err = findExpiredDelete(source, findDelete, key, firstVersion, query.MaxVersion)
	}
	for err == nil && version != 0 {
		var write *ledger.Write
		if write, err = readWrite(source, &record, key, version); err != nil {
			return err
		}
		previous, isLinked := write.PreviousVersion, write.PreviousVersion != 0
		if !isLinked {
			previous, err = findDelete(key, firstVersion, version-1)
		}
		if record.ID.IsZero() {
			var readErr error
			if write, readErr = readWrite(source, &record, key, version); readErr != nil {
				return readErr
			}
		}
		if !visit(&record, write, previous == 0 && err == nil) {
			return nil
		}
		if version = previous; !isLinked && err == nil {
			version, err = confirmDelete(source, findDelete, key, firstVersion, previous)
		}
	}
	return err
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
