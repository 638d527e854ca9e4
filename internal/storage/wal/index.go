package wal

import (
	"sort"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

// cacheOverheadBytes approximates the memory of a raftpb.Entry besides its data.
const cacheOverheadBytes = 128

// entryIndex maps log indexes to records, and caches a suffix of the entries.
type entryIndex struct {
	// start is the position just before records[0].
	start   cluster.LogPosition
	records []entryRecord
	// evictedCount is the length of a prefix of records that is not cached.
	evictedCount int
	cachedBytes  int
}

func (x *entryIndex) getLastIndex() cluster.LogIndex {
	return x.start.Index + cluster.LogIndex(len(x.records))
}

// getRecords returns the records of indexes low to high-1.
func (x *entryIndex) getRecords(low, high cluster.LogIndex) []entryRecord {
	return x.records[low-x.start.Index-1 : high-x.start.Index-1]
}

// countRecordsBefore returns the number of records in the segments before used, which holds a group.
func (x *entryIndex) countRecordsBefore(used *segment) int {
	return sort.Search(len(x.records), func(index int) bool { return x.records[index].segment.firstSequence >= used.firstSequence })
}

// addGroup adds the records of the group at groupOffset; each replaces the
// suffix from its index on. It skips a record that is not adjacent to the log.
// Replay meets those when the entries before an overwritten suffix were trimmed.
func (x *entryIndex) addGroup(records []entryRecord, segment *segment, groupOffset int64) {
	for _, record := range records {
		index := record.position.Index
		if index <= x.start.Index || index > x.getLastIndex()+1 {
			continue
		}
		keptCount := int(index - x.start.Index - 1)
		x.releaseRecords(x.records[keptCount:])
		x.evictedCount = min(x.evictedCount, keptCount)

		record.segment = segment
		record.offset += groupOffset
		x.records = append(x.records[:keptCount], record)
		x.cachedBytes += record.getCachedBytes()
	}
}

// dropPrefix removes the oldest recordCount records.
func (x *entryIndex) dropPrefix(recordCount int) {
	if recordCount == 0 {
		return
	}
	x.start = x.records[recordCount-1].position
	x.releaseRecords(x.records[:recordCount])
	x.records = x.records[recordCount:]
	x.evictedCount = max(x.evictedCount-recordCount, 0)
}

// evictEntries evicts the oldest entries until the cache fits in limitBytes.
func (x *entryIndex) evictEntries(limitBytes int) {
	for ; x.cachedBytes > limitBytes; x.evictedCount++ {
		x.releaseRecords(x.records[x.evictedCount:][:1])
	}
}

// releaseRecords removes the entries of records from the cache.
func (x *entryIndex) releaseRecords(records []entryRecord) {
	for i := range records {
		x.cachedBytes -= records[i].getCachedBytes()
		records[i].cached = nil
	}
}

func (r *entryRecord) getCachedBytes() int {
	if r.cached == nil {
		return 0
	}
	return r.sizeBytes + cacheOverheadBytes
}
