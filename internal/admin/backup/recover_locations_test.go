package backup

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

func (l *testLedger) decodeLastRecord() (record ledger.Record) {
	require.NoError(l.t, record.DecodeBody(l.frames[len(l.frames)-1][ledger.FrameHeaderBytes:]))
	return record
}

// startNextTerm returns a copy of l whose next records have term 3.
func (l *testLedger) startNextTerm() *testLedger {
	later := l.extendLedger(0, 'a')
	later.recordTerm = 3
	return later
}

// editTail replaces the content of the only tail.
func (l *testLocation) editTail(edit func(content []byte) []byte) {
	paths := l.listPaths("tails/*.open")
	require.Len(l.t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(l.t, err)
	require.NoError(l.t, os.WriteFile(paths[0], edit(content), 0o600))
}

func (l *testLocation) newHistoryOptions() (options RecoverOptions) {
	options.HistoryBuckets = append(options.HistoryBuckets, openTestBucket(l.t, l.directory))
	return options
}

func invertDamagedValue(content []byte) []byte {
	return invertByte(content, bytes.Index(content, []byte("damaged")))
}

func TestUncommittedLogNeverHidesDamageOfALocation(t *testing.T) {
	shared := newTestLedger(t).extendLedger(1, 'a')
	later := shared.startNextTerm()
	later.appendPut("damaged")
	later.appendRevocation()
	later.appendCheckpoint(map[ledger.NodeID]*ledger.Signer{1: later.signer})
	for _, writeCount := range []int{1, 2, 3, 20} {
		survivor := shared.writeLoggingSurvivor(0, slices.Repeat([]loggedWrite{{2, "uncommitted"}}, writeCount)...)
		location := newTestLocation(later)
		options := location.newHistoryOptions()
		result, err := shared.recoverDirectories(options, survivor)
		require.NoError(t, err, "signed records replace the log")
		require.Equal(t, later.decodeLastRecord().ID, result.Parent.TransactionID)

		location.editTail(invertDamagedValue)
		_, err = shared.recoverDirectories(options, survivor)
		require.ErrorContains(t, err, "--accept-loss", writeCount)
		options.AcceptLoss = true
		result, err = shared.recoverDirectories(options, survivor)
		require.NoError(t, err)
		requireOneRevocation(t, result.NewLedger)

		location.editTail(func(content []byte) []byte { return content[:len(shared.buildChunks(damageVersions())[0].content)] })
		_, err = shared.recoverDirectories(location.newHistoryOptions(), survivor)
		require.ErrorContains(t, err, "--accept-loss", "the tail is truncated")
	}
}

func TestUncommittedLogRepairsALocationThatSharesALaterRecord(t *testing.T) {
	shared := newTestLedger(t).extendLedger(1, 'a')
	later := shared.extendLedger(0, 'a')
	later.appendPut("damaged")
	later.appendCheckpoint(map[ledger.NodeID]*ledger.Signer{1: later.signer})
	location := newTestLocation(later)
	location.editTail(invertDamagedValue)
	result, err := shared.recoverDirectories(location.newHistoryOptions(), shared.writeLoggingSurvivor(0, loggedWrite{2, "damaged"}))
	require.NoError(t, err)
	require.Equal(t, later.decodeLastRecord().ID, result.Parent.TransactionID)
}

func TestUnsignedRecordReplacesALogOnlyWithIncludeUnsigned(t *testing.T) {
	shared := newTestLedger(t).extendLedger(1, 'a')
	for name, appendRecord := range map[string]func(*testLedger){
		"write":             func(l *testLedger) { l.appendPut("archived") },
		"copied checkpoint": func(l *testLedger) { l.appendRecord(l.decodeLastRecord()) },
		"new checkpoint":    func(l *testLedger) { l.appendCheckpoint(map[ledger.NodeID]*ledger.Signer{1: l.signer}) },
	} {
		later := shared.startNextTerm()
		appendRecord(later)
		options, survivor := later.writeHistory(shared), shared.writeLoggingSurvivor(0, loggedWrite{2, "logged"})
		_, err := shared.recoverDirectories(options, survivor)
		require.ErrorIs(t, err, errRecordUnconfirmed, name)

		options.AcceptLoss = true
		result, err := shared.recoverDirectories(options, survivor)
		require.NoError(t, err, name)
		require.Equal(t, ledger.TransactionID{Term: 2, Version: 12}, result.Parent.TransactionID, name)

		options.IncludeUnsigned = true
		for _, options.AcceptLoss = range []bool{false, true} {
			result, err = shared.recoverDirectories(options, survivor)
			require.NoError(t, err, name)
			require.Equal(t, ledger.TransactionID{Term: 3, Version: 12}, result.Parent.TransactionID, name)
			require.True(t, result.MayLoseWrites, name)
		}
	}
}

// The location's later frames are at their offsets if the log's record has the size of the damaged one.
func TestRecoverEndsAtDamageIfACheckpointContradictsTheUncommittedLog(t *testing.T) {
	shared := newTestLedger(t).extendLedger(1, 'a')
	later := shared.extendLedger(0, 'a')
	later.appendPut("acknowledged")
	later = later.startNextTerm()
	later.appendPut("damaged")
	later.appendRevocation()
	later.appendCheckpoint(map[ledger.NodeID]*ledger.Signer{1: later.signer})
	location := newTestLocation(later)
	location.editTail(invertDamagedValue)
	options, survivor := location.newHistoryOptions(), shared.writeLoggingSurvivor(0, loggedWrite{2, "acknowledged"}, loggedWrite{2, "pending"})
	_, err := shared.recoverDirectories(options, survivor)
	require.ErrorContains(t, err, "--accept-loss")
	options.AcceptLoss = true
	result, err := shared.recoverDirectories(options, survivor)
	require.NoError(t, err)
	require.Equal(t, later.computeRoot(12).String(), result.Parent.TreeRoot)
	requireOneRevocation(t, result.NewLedger)
}

func TestUnsignedRecordOfALaterTermConfirmsNoLoggedRecord(t *testing.T) {
	shared := newTestLedger(t).extendLedger(1, 'a')
	later := shared.startNextTerm()
	later.appendPut("damaged")
	later.appendPut("intact")
	options := shared.writeHistory(shared)
	destination := archive.Destination{Archive: archive.New(options.HistoryBuckets[0], shared.genesis.LedgerID)}
	require.NoError(t, destination.WriteTail(t.Context(), 1, later.getLastVersion(), invertDamagedValue(later.buildChunks(damageVersions())[0].content)))
	options.IncludeUnsigned = true
	_, err := shared.recoverDirectories(options, shared.writeLoggingSurvivor(0, loggedWrite{2, "pending"}))
	require.ErrorContains(t, err, "--accept-loss")
	_, err = shared.recoverDirectories(options, shared.writeLoggingSurvivor(0, loggedWrite{3, "damaged"}))
	require.NoError(t, err, "one leader wrote both records")
}

func TestSecondLocationConfirmsADamagedLastRecord(t *testing.T) {
	shared := newTestLedger(t).extendLedger(1, 'a')
	later := shared.startNextTerm()
	later.appendPut("archived")
	later.appendCheckpoint(map[ledger.NodeID]*ledger.Signer{1: later.signer})
	damaged := newTestLocation(later)
	damaged.editTail(func(content []byte) []byte { return invertByte(content, len(content)-9) })
	options, survivor := damaged.newHistoryOptions(), shared.writeLoggingSurvivor(0)
	_, err := shared.recoverDirectories(options, survivor)
	require.ErrorContains(t, err, "--accept-loss")

	options.HistoryBuckets = append(options.HistoryBuckets, openTestBucket(t, newTestLocation(later).directory))
	for range 2 {
		result, err := shared.recoverDirectories(options, survivor)
		require.NoError(t, err)
		require.Equal(t, later.decodeLastRecord().ID, result.Parent.TransactionID)
		slices.Reverse(options.HistoryBuckets)
	}
}

func TestSecondLocationNeverHidesDamageOfAConflictingLocation(t *testing.T) {
	shared := newTestLedger(t).extendLedger(1, 'a')
	later, replaced := shared.startNextTerm(), shared.extendLedger(0, 'a')
	later.appendPut("damaged")
	later.appendRevocation()
	later.appendCheckpoint(map[ledger.NodeID]*ledger.Signer{1: later.signer})
	for range 3 {
		replaced.appendPut("uncommitted")
	}
	damaged := newTestLocation(later)
	damaged.editTail(invertDamagedValue)
	options := replaced.writeHistory(shared)
	options.HistoryBuckets, options.IncludeUnsigned = append(options.HistoryBuckets, openTestBucket(t, damaged.directory)), true
	survivor := shared.writeLoggingSurvivor(0, slices.Repeat([]loggedWrite{{2, "uncommitted"}}, 3)...)
	for range 2 {
		_, err := shared.recoverDirectories(options, survivor)
		require.ErrorContains(t, err, "are not known as committed")
		slices.Reverse(options.HistoryBuckets)
	}
}
