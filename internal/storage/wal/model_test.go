package wal

import (
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// modelTest applies random operations to a Log and to a raft.MemoryStorage. It
// simulates a power loss before every file system write, also during Open.
type modelTest struct {
	t      *testing.T
	random *rand.Rand
	// crashRandom is separate because CrashClone draws from it in map order.
	crashRandom *rand.Rand
	fs          *vfs.MemFS
	log         *Log
	crashImages []*vfs.MemFS

	storage     *raft.MemoryStorage
	expected    Recovery
	term        uint64
	commitIndex uint64
}

func TestLogMatchesMemoryStorageAcrossCrashes(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &modelTest{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), crashRandom: rand.New(rand.NewPCG(seed, 1)),
				fs: vfs.NewCrashableMem(), term: 1,
			}
			m.resetModel(cluster.GenesisPosition)
			m.runOperation(m.reopenLog)
			operations := []func(){m.prepareSpare, m.prepareSpare, m.trimLog, m.trimLog, m.reopenLog}
			for range 120 {
				switch choice := m.random.IntN(50); {
				case choice == 0:
					m.runOperation(m.resetLog)
				case choice < 25:
					m.runOperation(operations[choice%len(operations)])
				default:
					m.runOperation(m.appendUpdates)
				}
				m.compareReads()
			}
		})
	}
}

// runOperation checks that operation is atomic and, once it returns, durable.
func (m *modelTest) runOperation(operation func()) {
	before := readContents(m.t, m.storage, m.expected)
	m.crashImages = nil
	operation()
	after := readContents(m.t, m.storage, m.expected)
	require.Equal(m.t, after, readContents(m.t, m.log, m.expected))

	for _, image := range m.crashImages {
		actual, recovery := recoverContents(m.t, image)
		require.NoError(m.t, recovery.Damage)
		require.Contains(m.t, []logContents{before, after}, actual)
	}
	actual, recovery := recoverContents(m.t, cloneSyncedState(m.fs))
	require.NoError(m.t, recovery.Damage)
	require.Equal(m.t, after, actual)
}

func (m *modelTest) recordCrashImage(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
		config := vfs.CrashCloneCfg{UnsyncedDataPercent: 25 * m.crashRandom.IntN(5), RNG: m.crashRandom}
		m.crashImages = append(m.crashImages, m.fs.CrashClone(config))
	}
	return nil
}

// reopenLog restarts the log, on a file system that holds a torn group.
func (m *modelTest) reopenLog() {
	if m.log != nil {
		require.NoError(m.t, m.log.Close())
		m.writeTornGroup()
	}
	var recovery Recovery
	m.log, recovery = openLog(m.t, newTestOptions(errorfs.Wrap(m.fs, errorfs.InjectorFunc(m.recordCrashImage))))
	require.NoError(m.t, recovery.Damage)
	require.Equal(m.t, readContents(m.t, m.storage, m.expected), readContents(m.t, m.log, recovery))
	m.log.EnableInlineMarkers()
}

// writeTornGroup appends a group and then corrupts one of its blocks.
func (m *modelTest) writeTornGroup() {
	log, _ := openLog(m.t, newTestOptions(m.fs))
	_, lastIndex := getBounds(m.t, log)
	appendInterruptedUpdate(m.t, log, Update{Entries: []*raftpb.Entry{newEntry(m.term+1, lastIndex+1, 2*blockBytes)}})
	active := log.segments[log.activeIndex]
	require.NoError(m.t, log.Close())
	flipByte(m.t, m.fs, formatSegmentName(active.number), active.usedBytes-blockBytes*(1+m.random.Int64N(3)))
}

func (m *modelTest) appendUpdates() {
	updates := make([]Update, m.random.IntN(4))
	for i := range updates {
		update := &updates[i]
		_, lastIndex := getBounds(m.t, m.storage)
		if m.random.IntN(5) == 0 {
			m.term++
			lastIndex -= m.random.Uint64N(lastIndex - m.commitIndex + 1)
		}
		for range m.random.IntN(4) {
			lastIndex++
			entry := newEntry(m.term, lastIndex, m.random.IntN(1<<m.random.IntN(15)))
			if m.random.IntN(4) == 0 {
				entry.Type = raftpb.EntryConfChangeV2.Enum()
			}
			update.Entries = append(update.Entries, entry)
		}
		require.NoError(m.t, m.storage.Append(update.Entries))
		if m.random.IntN(4) == 0 {
			m.commitIndex += m.random.Uint64N(lastIndex - m.commitIndex + 1)
			update.HardState = newHardState(m.term, m.random.Uint64N(5), m.commitIndex)
			m.expected.HardState = update.HardState
		}
		if m.random.IntN(10) == 0 {
			update.Metadata = newEntry(m.term, lastIndex, m.random.IntN(3)).Data
			m.expected.Metadata = update.Metadata
		}
	}
	m.checkSequence(m.log.Append(updates))
}

func (m *modelTest) checkSequence(sequence Sequence, err error) {
	require.NoError(m.t, err)
	m.expected.Sequence++
	require.Equal(m.t, m.expected.Sequence, sequence)
}

func (m *modelTest) prepareSpare() {
	require.NoError(m.t, m.log.PrepareSpare())
}

func (m *modelTest) trimLog() {
	oldFirstIndex, _ := getBounds(m.t, m.storage)
	// A lagging peer leaves summarized segments.
	replicatedIndex := cluster.LogIndex(m.commitIndex >> (m.expected.Sequence % 3))
	require.NoError(m.t, m.log.Trim(cluster.LogIndex(m.commitIndex), replicatedIndex, math.MaxInt64))
	if firstIndex, _ := getBounds(m.t, m.log); firstIndex != oldFirstIndex {
		require.LessOrEqual(m.t, firstIndex-1, m.commitIndex)
		require.NoError(m.t, m.storage.Compact(firstIndex-1))
	}
}

func (m *modelTest) resetLog() {
	position := cluster.LogPosition{Term: ledger.Term(m.term), Index: cluster.LogIndex(1 + m.random.IntN(200))}
	m.checkSequence(m.log.Reset(position))
	m.resetModel(position)
}

func (m *modelTest) resetModel(position cluster.LogPosition) {
	m.storage, m.commitIndex = raft.NewMemoryStorage(), uint64(position.Index)
	metadata := &raftpb.SnapshotMetadata{Term: new(uint64(position.Term)), Index: new(uint64(position.Index))}
	require.NoError(m.t, m.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata}))
}

// compareReads compares results and errors of random reads, in and out of bounds.
func (m *modelTest) compareReads() {
	firstIndex, lastIndex := getBounds(m.t, m.storage)
	for range 8 {
		index := firstIndex - 2 + m.random.Uint64N(lastIndex+4-firstIndex)
		expectedTerm, expectedErr := m.storage.Term(index)
		actualTerm, actualErr := m.log.Term(index)
		require.Equal(m.t, expectedErr, actualErr)
		require.Equal(m.t, expectedTerm, actualTerm)

		high, maxSize := index+m.random.Uint64N(lastIndex+2-index), m.random.Uint64N(1<<m.random.IntN(16))
		expected, expectedErr := m.storage.Entries(index, high, maxSize)
		actual, actualErr := m.log.Entries(index, high, maxSize)
		require.Equal(m.t, expectedErr, actualErr)
		require.Equal(m.t, summarizeEntries(expected), summarizeEntries(actual))
	}
	require.LessOrEqual(m.t, m.log.index.cachedBytes, m.log.options.CacheBytes)
}

// A killed process leaves unsynced writes in the page cache. Whatever Open
// recovers from them must survive a later power loss.
func TestOpenSyncsWhatAKilledProcessWrote(t *testing.T) {
	for operationLimit, isComplete := 0, false; !isComplete; operationLimit++ {
		fs, operationCount := vfs.NewCrashableMem(), 0
		acknowledged, err := runFixedWorkload(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
			if operationCount++; operationCount > operationLimit {
				return syscall.EIO
			}
			return nil
		})))
		isComplete = operationCount <= operationLimit
		if err != nil {
			require.ErrorIs(t, err, syscall.EIO)
		}

		expected, recovery := recoverContents(t, fs)
		require.NoError(t, recovery.Damage, "operationLimit=%d", operationLimit)
		require.GreaterOrEqual(t, recovery.Sequence, acknowledged)
		actual, recovery := recoverContents(t, cloneSyncedState(fs))
		require.NoError(t, recovery.Damage)
		require.Equal(t, expected, actual, "operationLimit=%d", operationLimit)
	}
}

// runFixedWorkload stops at the first error and returns the last acknowledged sequence number.
func runFixedWorkload(fs vfs.FS) (Sequence, error) {
	log, _, err := Open(newTestOptions(fs))
	if err != nil {
		return 0, err
	}
	var acknowledged Sequence
	for index := uint64(2); index < 12; index++ {
		sequence, err := log.Append([]Update{{Entries: []*raftpb.Entry{newEntry(1, index, blockBytes)}}})
		if err != nil {
			return acknowledged, err
		}
		acknowledged = sequence
		if err := log.PrepareSpare(); err != nil {
			return acknowledged, err
		}
		if err := log.Trim(cluster.LogIndex(index/2), 0, 0); err != nil {
			return acknowledged, err
		}
	}
	_, err = log.Reset(cluster.LogPosition{Term: 2, Index: 100})
	return acknowledged, err
}
