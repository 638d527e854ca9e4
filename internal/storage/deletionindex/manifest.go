package deletionindex

import (
	"encoding/json"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

// mergeRatio is how many times a run's deletes its successors hold when they are merged
// with it. Equal runs then merge four at a time. journal/decisions/84 has the trade-off.
const mergeRatio = 3

// versionRange includes both ends.
type versionRange struct {
	First ledger.Version `json:"first_version"`
	Last  ledger.Version `json:"last_version"`
}

func (r versionRange) overlapsRange(other versionRange) bool {
	return r.First <= other.Last && other.First <= r.Last
}

// run describes the entries of every delete in a range of versions.
type run struct {
	versionRange
	DeleteCount uint64       `json:"delete_count"`
	Root        blockPointer `json:"root"`
}

// manifest is the value of ledger.DeletionIndexKey. The cluster version is its format version.
type manifest struct {
	Horizon ledger.Version `json:"horizon"`
	// HistoryStart is the first available version of the ledger that started Runs.
	HistoryStart ledger.Version `json:"history_start"`
	// FirstVersion starts Runs, which are adjacent. The earlier records are lost.
	FirstVersion ledger.Version `json:"first_version"`
	// TargetVersion is where Runs are to end. The store had counted TargetDeleteCount deletes there.
	TargetVersion     ledger.Version `json:"target_version"`
	TargetDeleteCount uint64         `json:"target_delete_count"`
	Runs              []run          `json:"runs"`
}

func decodeManifest(value []byte) (decoded manifest, err error) {
	if err := json.Unmarshal(value, &decoded); err != nil {
		return manifest{}, fmt.Errorf("parse the manifest of the deletion index: %w", err)
	}
	next := decoded.FirstVersion
	for _, listed := range decoded.Runs {
		if listed.First != next || next == 0 || listed.Last < next {
			return manifest{}, fmt.Errorf("the deletion index lists versions %d to %d, expected a range from version %d", listed.First, listed.Last, next)
		}
		next = listed.Last + 1
	}
	return decoded, nil
}

// getIndexedVersion returns the version at which Runs end.
func (m *manifest) getIndexedVersion() ledger.Version {
	if len(m.Runs) == 0 {
		return max(m.FirstVersion, 1) - 1
	}
	return m.Runs[len(m.Runs)-1].Last
}

// addRun appends added, or substitutes it for the runs that it merges. It reports false if neither applies.
func (m *manifest) addRun(added run) bool {
	first := slices.IndexFunc(m.Runs, func(listed run) bool { return listed.First == added.First })
	last := slices.IndexFunc(m.Runs, func(listed run) bool { return listed.Last == added.Last })
	switch {
	case added.First == m.getIndexedVersion()+1:
		m.Runs = append(slices.Clip(m.Runs), added)
	case 0 <= first && first < last:
		m.Runs = slices.Concat(m.Runs[:first], []run{added}, m.Runs[last+1:])
	default:
		return false
	}
	return true
}

// isObsolete reports whether neither m nor a later manifest can list versions.
// A merge only removes boundaries, so a node that is behind never errs towards true.
func (m *manifest) isObsolete(versions versionRange) bool {
	return versions.First < m.FirstVersion || slices.ContainsFunc(m.Runs, func(listed run) bool {
		return listed.First < versions.First && versions.First <= listed.Last || listed.First <= versions.Last && versions.Last < listed.Last
	})
}

// selectMerge returns the oldest adjacent runs that are due for a merge, or nil.
func selectMerge(runs []run) []run {
	for first := range runs {
		var laterCount uint64
		for last := first + 1; last < len(runs); last++ {
			if laterCount += runs[last].DeleteCount; laterCount >= mergeRatio*runs[first].DeleteCount {
				return runs[first : last+1]
			}
		}
	}
	return nil
}

// joinRanges returns the versions of adjacent runs.
func joinRanges(runs []run) versionRange {
	return versionRange{First: runs[0].First, Last: runs[len(runs)-1].Last}
}
