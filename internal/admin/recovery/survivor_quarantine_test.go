package recovery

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
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

// reopenLedger quarantines damaged records, as a start of the node does.
func reopenLedger(l *ledgerfixture.Ledger, dataDirectory string) {
	chunks, err := chunkstore.Open(vfs.Default, filepath.Join(dataDirectory, "ledger"), l.Genesis)
	require.NoError(l.T, err)
	require.NoError(l.T, chunks.Close())
	require.DirExists(l.T, filepath.Join(dataDirectory, "ledger.damaged"))
}

func TestRecoverReadsQuarantinedRecords(t *testing.T) {
	lagging := ledgerfixture.New(t).ExtendLedger(1, 'a')
	lagging.AppendPut("damaged")
	source := lagging.ExtendLedger(0, 'a')
	source.AppendRevocation()
	source.AppendPut("last")

	chunks := source.BuildChunks(ledgerfixture.DamageVersions())
	chunks[0].Content = ledgerfixture.InvertByte(chunks[0].Content, ledger.GetChunkHeaderSize(1)-2)
	survivor := source.WriteSurvivor(chunks)
	reopenLedger(source, survivor)
	result, err := recoverDirectories(source, Options{}, survivor)
	require.NoError(t, err)
	require.Equal(t, source.DecodeLastRecord().ID, result.Parent.TransactionID, "quarantined records are dropped")

	survivor = source.WriteSurvivor(source.BuildChunks(ledgerfixture.DamageVersions(lagging.GetLastVersion())))
	reopenLedger(source, survivor)
	_, err = recoverDirectories(source, Options{}, survivor)
	require.ErrorContains(t, err, "--accept-loss")
	result, err = recoverDirectories(source, Options{AcceptLoss: true}, survivor)
	require.NoError(t, err)
	requireOneRevocation(t, result.NewLedger)
	result, err = recoverDirectories(source, Options{}, survivor, lagging.WriteSurvivor(lagging.BuildChunks(ledgerfixture.DamageVersions())))
	require.NoError(t, err)
	require.Equal(t, source.ComputeRoot(source.GetLastVersion()).String(), result.Parent.TreeRoot)
}

func TestQuarantinedRecordNeverReplacesALoggedOne(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(1, 'a')
	survivor := writeLoggingSurvivor(source, 1, loggedWrite{2, "logged"})
	expected, err := recoverDirectories(source, Options{}, survivor)
	require.NoError(t, err)

	altered := source.ExtendLedger(0, 'a')
	altered.AppendPut("forged")
	altered.AppendPut("later") // The state is then not replayed from the log, which would reveal the alteration.
	prefix, whole := source.BuildChunks(ledgerfixture.DamageVersions())[0], altered.BuildChunks(ledgerfixture.DamageVersions())[0]
	require.NoError(t, os.Mkdir(filepath.Join(survivor, "ledger.damaged"), 0o700))
	path := filepath.Join(survivor, "ledger.damaged", fmt.Sprintf("%s.from-%d", prefix.Name, len(prefix.Content)))
	require.NoError(t, os.WriteFile(path, bytes.TrimPrefix(whole.Content, prefix.Content), 0o600))
	actual, err := recoverDirectories(source, Options{AcceptLoss: true}, survivor)
	require.NoError(t, err, "the altered record is used")
	require.Equal(t, expected.Parent.TreeRoot, actual.Parent.TreeRoot, "the altered record is used")
}

func writeQuarantinedChunk(t *testing.T, dataDirectory string, chunk ledgerfixture.Chunk) {
	require.NoError(t, os.MkdirAll(filepath.Join(dataDirectory, "ledger.damaged"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(dataDirectory, "ledger.damaged", chunk.Name.String()), chunk.Content, 0o600))
}

func TestRecoverKeepsTheRecordsBeforeDamageInAQuarantinedSealedChunk(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(12, 'a')
	chunks := source.BuildChunks(ledgerfixture.DamageVersions())
	require.Greater(t, len(chunks), 2)
	damagedVersion := chunks[len(chunks)-2].Name.FirstVersion + 12
	chunks = source.BuildChunks(ledgerfixture.DamageVersions(damagedVersion))
	open := &chunks[len(chunks)-1]
	open.Content = ledgerfixture.InvertByte(open.Content, ledger.GetChunkHeaderSize(open.Name.FirstVersion)-2)
	survivor := source.WriteSurvivor(chunks)
	reopenLedger(source, survivor)
	_, err := recoverDirectories(source, Options{}, survivor)
	require.ErrorContains(t, err, "--accept-loss")
	result, err := recoverDirectories(source, Options{AcceptLoss: true}, survivor)
	require.NoError(t, err, "the records before the damage are not kept")
	require.Equal(t, source.ComputeRoot(damagedVersion-1).String(), result.Parent.TreeRoot)
}

func TestUnrelatedQuarantinedFileDoesNotPreventARecovery(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(1, 'a')
	foreign := ledgerfixture.New(t).ExtendLedger(1, 'a')
	foreign.Genesis.LedgerID = strings.Repeat("f", len(source.Genesis.LedgerID))
	foreign.AppendRevocation()
	for name, test := range map[string]struct {
		chunk           ledgerfixture.Chunk
		needsAcceptLoss bool
	}{
		"stale":    {chunk: ledgerfixture.New(t).ExtendLedger(1, 'b').BuildChunks(ledgerfixture.DamageVersions())[0]},
		"foreign":  {chunk: foreign.BuildChunks(ledgerfixture.DamageVersions())[0]},
		"orphaned": {chunk: source.ExtendLedger(12, 'a').BuildChunks(ledgerfixture.DamageVersions())[2], needsAcceptLoss: true},
	} {
		t.Run(name, func(t *testing.T) {
			survivor := source.WriteSurvivor(source.BuildChunks(ledgerfixture.DamageVersions()))
			writeQuarantinedChunk(t, survivor, test.chunk)
			if test.needsAcceptLoss {
				_, err := recoverDirectories(source, Options{}, survivor)
				require.ErrorContains(t, err, "--accept-loss")
			}
			result, err := recoverDirectories(source, Options{AcceptLoss: test.needsAcceptLoss}, survivor)
			require.NoError(t, err, "the quarantined file prevents the recovery")
			require.Equal(t, source.ComputeRoot(source.GetLastVersion()).String(), result.Parent.TreeRoot)
			require.Empty(t, result.LaterPrincipals)
		})
	}
}

func TestRecoverNamesTheQuarantinedFileThatContradictsACheckpoint(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(1, 'a')
	altered := source.ExtendLedger(1, 'a')
	altered.Frames[source.GetLastVersion()] = source.ExtendLedger(1, 'b').Frames[source.GetLastVersion()]
	survivor := source.WriteSurvivor(source.BuildChunks(ledgerfixture.DamageVersions()))
	writeQuarantinedChunk(t, survivor, altered.BuildChunks(ledgerfixture.DamageVersions())[0])
	_, err := recoverDirectories(source, Options{AcceptLoss: true}, survivor)
	require.ErrorContains(t, err, filepath.Join(survivor, "ledger.damaged"))
}
