package backup

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// reopenLedger quarantines damaged records, as a start of the node does.
func (l *testLedger) reopenLedger(dataDirectory string) {
	chunks, err := chunkstore.Open(vfs.Default, filepath.Join(dataDirectory, "ledger"), l.genesis)
	require.NoError(l.t, err)
	require.NoError(l.t, chunks.Close())
	require.DirExists(l.t, filepath.Join(dataDirectory, "ledger.damaged"))
}

func TestRecoverReadsQuarantinedRecords(t *testing.T) {
	lagging := newTestLedger(t).extendLedger(1, 'a')
	lagging.appendPut("damaged")
	source := lagging.extendLedger(0, 'a')
	source.appendRevocation()
	source.appendPut("last")

	chunks := source.buildChunks(damageVersions())
	chunks[0].content = invertByte(chunks[0].content, ledger.GetChunkHeaderSize(1)-2)
	survivor := source.writeSurvivor(chunks)
	source.reopenLedger(survivor)
	result, err := source.recoverDirectories(RecoverOptions{}, survivor)
	require.NoError(t, err)
	require.Equal(t, source.decodeLastRecord().ID, result.Parent.TransactionID, "quarantined records are dropped")

	survivor = source.writeSurvivor(source.buildChunks(damageVersions(lagging.getLastVersion())))
	source.reopenLedger(survivor)
	_, err = source.recoverDirectories(RecoverOptions{}, survivor)
	require.ErrorContains(t, err, "--accept-loss")
	result, err = source.recoverDirectories(RecoverOptions{AcceptLoss: true}, survivor)
	require.NoError(t, err)
	requireOneRevocation(t, result.NewLedger)
	result, err = source.recoverDirectories(RecoverOptions{}, survivor, lagging.writeSurvivor(lagging.buildChunks(damageVersions())))
	require.NoError(t, err)
	require.Equal(t, source.computeRoot(source.getLastVersion()).String(), result.Parent.TreeRoot)
}

func TestQuarantinedRecordNeverReplacesALoggedOne(t *testing.T) {
	source := newTestLedger(t).extendLedger(1, 'a')
	survivor := source.writeLoggingSurvivor(1, loggedWrite{2, "logged"})
	expected, err := source.recoverDirectories(RecoverOptions{}, survivor)
	require.NoError(t, err)

	altered := source.extendLedger(0, 'a')
	altered.appendPut("forged")
	altered.appendPut("later") // The state is then not replayed from the log, which would reveal the alteration.
	prefix, whole := source.buildChunks(damageVersions())[0], altered.buildChunks(damageVersions())[0]
	require.NoError(t, os.Mkdir(filepath.Join(survivor, "ledger.damaged"), 0o700))
	path := filepath.Join(survivor, "ledger.damaged", fmt.Sprintf("%s.from-%d", prefix.name, len(prefix.content)))
	require.NoError(t, os.WriteFile(path, bytes.TrimPrefix(whole.content, prefix.content), 0o600))
	actual, err := source.recoverDirectories(RecoverOptions{AcceptLoss: true}, survivor)
	require.NoError(t, err, "the altered record is used")
	require.Equal(t, expected.Parent.TreeRoot, actual.Parent.TreeRoot, "the altered record is used")
}

func writeQuarantinedChunk(t *testing.T, dataDirectory string, chunk testChunk) {
	require.NoError(t, os.MkdirAll(filepath.Join(dataDirectory, "ledger.damaged"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(dataDirectory, "ledger.damaged", chunk.name.String()), chunk.content, 0o600))
}

func TestRecoverKeepsTheRecordsBeforeDamageInAQuarantinedSealedChunk(t *testing.T) {
	source := newTestLedger(t).extendLedger(12, 'a')
	chunks := source.buildChunks(damageVersions())
	require.Greater(t, len(chunks), 2)
	damagedVersion := chunks[len(chunks)-2].name.FirstVersion + 12
	chunks = source.buildChunks(damageVersions(damagedVersion))
	open := &chunks[len(chunks)-1]
	open.content = invertByte(open.content, ledger.GetChunkHeaderSize(open.name.FirstVersion)-2)
	survivor := source.writeSurvivor(chunks)
	source.reopenLedger(survivor)
	_, err := source.recoverDirectories(RecoverOptions{}, survivor)
	require.ErrorContains(t, err, "--accept-loss")
	result, err := source.recoverDirectories(RecoverOptions{AcceptLoss: true}, survivor)
	require.NoError(t, err, "the records before the damage are not kept")
	require.Equal(t, source.computeRoot(damagedVersion-1).String(), result.Parent.TreeRoot)
}

func TestUnrelatedQuarantinedFileDoesNotPreventARecovery(t *testing.T) {
	source := newTestLedger(t).extendLedger(1, 'a')
	foreign := newTestLedger(t).extendLedger(1, 'a')
	foreign.genesis.LedgerID = strings.Repeat("f", len(source.genesis.LedgerID))
	foreign.appendRevocation()
	for name, test := range map[string]struct {
		chunk           testChunk
		needsAcceptLoss bool
	}{
		"stale":    {chunk: newTestLedger(t).extendLedger(1, 'b').buildChunks(damageVersions())[0]},
		"foreign":  {chunk: foreign.buildChunks(damageVersions())[0]},
		"orphaned": {chunk: source.extendLedger(12, 'a').buildChunks(damageVersions())[2], needsAcceptLoss: true},
	} {
		t.Run(name, func(t *testing.T) {
			survivor := source.writeSurvivor(source.buildChunks(damageVersions()))
			writeQuarantinedChunk(t, survivor, test.chunk)
			if test.needsAcceptLoss {
				_, err := source.recoverDirectories(RecoverOptions{}, survivor)
				require.ErrorContains(t, err, "--accept-loss")
			}
			result, err := source.recoverDirectories(RecoverOptions{AcceptLoss: test.needsAcceptLoss}, survivor)
			require.NoError(t, err, "the quarantined file prevents the recovery")
			require.Equal(t, source.computeRoot(source.getLastVersion()).String(), result.Parent.TreeRoot)
			require.Empty(t, result.LaterPrincipals)
		})
	}
}

func TestRecoverNamesTheQuarantinedFileThatContradictsACheckpoint(t *testing.T) {
	source := newTestLedger(t).extendLedger(1, 'a')
	altered := source.extendLedger(1, 'a')
	altered.frames[source.getLastVersion()] = source.extendLedger(1, 'b').frames[source.getLastVersion()]
	survivor := source.writeSurvivor(source.buildChunks(damageVersions()))
	writeQuarantinedChunk(t, survivor, altered.buildChunks(damageVersions())[0])
	_, err := source.recoverDirectories(RecoverOptions{AcceptLoss: true}, survivor)
	require.ErrorContains(t, err, filepath.Join(survivor, "ledger.damaged"))
}
