package audit

import (
	"sort"

	"hubbard.example/ledgerkv/ledger"
)

// horizonList holds the records that raised the tombstone horizon, in order.
type horizonList []horizonChange

type horizonChange struct {
	version, horizon ledger.Version
}

func (l *horizonList) addRecord(record *ledger.Record) error {
	for index := range record.Writes {
		if write := &record.Writes[index]; string(write.Key) == ledger.DeletionIndexKey {
			horizon, err := ledger.DecodeTombstoneHorizon(write.Value, record.ID.Version)
			l.addChange(horizonChange{version: record.ID.Version, horizon: horizon})
			return err
		}
	}
	return nil
}

func (l *horizonList) addChange(change horizonChange) {
	if change.horizon > l.getHorizonBefore(change.version) {
		*l = append(*l, change)
	}
}

func (l horizonList) getHorizonBefore(version ledger.Version) ledger.Version {
	if count := sort.Search(len(l), func(index int) bool { return l[index].version >= version }); count > 0 {
		return l[count-1].horizon
	}
	return 0
}
