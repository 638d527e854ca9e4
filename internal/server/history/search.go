package history

import (
	"errors"
	"maps"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// search finds the last write of each of some keys at or below maxVersion. It
// alternates three methods, and takes the first result for each key: following
// the links down is short for a key that is rarely written, and reading the ledger
// forwards or backwards from maxVersion is short for one that is often written.
type search struct {
	source     Source
	maxVersion ledger.Version
	record     ledger.Record
	// versions holds a write of each key after which there is none at or below maxVersion.
	versions map[string]ledger.Version
	// The ledger has been read between these two versions, which are excluded. backwardEnd is 0 once that search has ended.
	backwardEnd, forwardStart ledger.Version
}

// findVersions lowers each of versions to its key's last write at or below maxVersion, or to 0
// if there is none. It may also give 0 for an expired delete.
func findVersions(source Source, findDelete DeleteFinder, versions map[string]ledger.Version, maxVersion ledger.Version) error {
	s := &search{source: source, maxVersion: maxVersion, versions: versions, backwardEnd: maxVersion, forwardStart: maxVersion + 1}
	var queue []string
	for key := range versions {
		queue = append(queue, key)
	}
	for stepCount := 0; len(queue) > 0; queue = queue[1:] {
		key := queue[0]
		if versions[key] == afterAllVersions {
			expired, err := findExpiredDelete(source, findDelete, []byte(key), maxVersion+1, afterAllVersions)
			if err != nil {
				return err
			}
			versions[key] = expired
		}
		if versions[key] <= maxVersion {
			continue
		}
		var err error
		if stepCount++; stepCount%2 == 1 || s.backwardEnd == 0 {
			err = s.readForwards(versions[key])
		} else {
			err = s.readBackwards()
		}
		if err != nil {
			return err
		}
		if versions[key] > maxVersion {
			write, err := readWrite(source, &s.record, []byte(key), versions[key])
			if err != nil {
				return err
			}
			previous := write.PreviousVersion
			if previous == 0 {
				if previous, err = findExpiredDelete(source, findDelete, []byte(key), maxVersion+1, versions[key]-1); err != nil {
					return err
				}
			}
			versions[key], queue = previous, append(queue, key)
		}
	}
	return nil
}

// readForwards reads one block, through knownVersion at most. It starts with a
// single record, because a page of history ends at the write after maxVersion.
func (s *search) readForwards(knownVersion ledger.Version) error {
	first, last := s.forwardStart, s.forwardStart
	if first > s.maxVersion+1 {
		last = min(getBlockStart(first)+ledger.BlockVersions-1, knownVersion)
	}
	s.forwardStart = last + 1
	return visitAllWrites(s.source, &s.record, first, last, func(write *ledger.Write) {
		if s.versions[string(write.Key)] > s.maxVersion {
			s.versions[string(write.Key)] = write.PreviousVersion
		}
	})
}

func (s *search) readBackwards() error {
	first, last := getBlockStart(s.backwardEnd), s.backwardEnd
	// A block that fails halfway may hold a later write of a key.
	found := map[string]ledger.Version{}
	err := visitAllWrites(s.source, &s.record, first, last, func(write *ledger.Write) {
		if s.versions[string(write.Key)] > s.maxVersion {
			found[string(write.Key)] = s.record.ID.Version
		}
	})
	if errors.Is(err, cluster.ErrUnavailable) || errors.Is(err, cluster.ErrHistoryUnavailable) {
		s.backwardEnd = 0 // The other methods do not need these records.
		return nil
	} else if err != nil {
		return err
	}
	maps.Copy(s.versions, found)
	if s.backwardEnd = first - 1; s.backwardEnd == 0 {
		for key, version := range s.versions {
			if version > s.maxVersion {
				s.versions[key] = 0
			}
		}
	}
	return nil
}

func getBlockStart(version ledger.Version) ledger.Version {
	return version - (version-1)%ledger.BlockVersions
}

// maxReusedWriteCount bounds the array of writes that a record keeps between reads.
const maxReusedWriteCount = 256

// visitAllWrites decodes versions first through last into record, and passes each of their writes to visit.
func visitAllWrites(source Source, record *ledger.Record, first, last ledger.Version, visit func(*ledger.Write)) error {
	// The source may wait for its turn, during which record must not keep the previous body in memory.
	writes := record.Writes[:0]
	if clear(writes[:min(cap(writes), maxReusedWriteCount)]); cap(writes) > maxReusedWriteCount {
		writes = nil
	}
	*record = ledger.Record{Writes: writes}
	return source(first, last, func(body []byte) error {
		if err := record.DecodeBody(body); err != nil {
			return err
		}
		for index := range record.Writes {
			visit(&record.Writes[index])
		}
		return nil
	})
}
