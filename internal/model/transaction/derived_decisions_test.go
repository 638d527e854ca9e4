package transaction

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// drawBatch returns a batch with every kind of decision, and the number of those that follow from their records.
func drawBatch(random *rand.Rand) (batch Batch, derivedCount int) {
	batch = Batch{BatchHeader: BatchHeader{Term: 3, FirstVersion: ledger.Version(2 + random.IntN(1000))}, DerivesDecisions: true}
	clientIDs := []string{"gate-17", "gate" + ledger.SessionMarker + strings.Repeat("a", ledger.HashedIDDigits), "import." + strings.Repeat("0", importHashDigits) + "@12345678"}
	for range 1 + random.IntN(20) {
		record := ledger.Record{
			Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: 3, Version: batch.FirstVersion + ledger.Version(batch.RecordCount)},
			Principal: []byte("terminal"), ClientID: []byte(clientIDs[random.IntN(len(clientIDs))]), RequestNumber: random.Uint64N(1000),
		}
		decision := Decision{
			Client: AppendClientKey(nil, ledger.ClusterVersion3, record.Principal, record.ClientID), Number: record.RequestNumber,
			Outcome: Outcome{ID: record.ID, Fingerprint: Fingerprint(random.Uint64())},
		}
		switch random.IntN(10) {
		case 0:
			decision.Outcome.ID, decision.Outcome.ConditionIndex = ledger.TransactionID{}, 2
			batch.Decisions = append(batch.Decisions, decision)
			continue
		case 1:
			decision.Outcome = VoidOutcome
		case 2:
			decision.Client = []byte("\xffreserved")
		case 3:
			decision.Number++
		case 4:
			record.Kind = ledger.KindCheckpoint
		case 5:
			decision.Outcome.ID.Term++
		default:
			derivedCount++
		}
		batch.Frames, batch.Decisions = record.AppendFrame(batch.Frames), append(batch.Decisions, decision)
		batch.RecordCount++
	}
	return batch, derivedCount
}

func TestDerivedDecisionsEqualTheEncodedOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var actual Batch
	for range 2000 {
		expected, derivedCount := drawBatch(random)
		payload := expected.Encode()
		require.NoError(t, actual.Decode(payload))
		require.Equal(t, expected.Decisions, actual.Decisions)

		expected.DerivesDecisions = false
		const minSavedBytes = 12
		require.LessOrEqual(t, len(payload), len(expected.Encode())+len(expected.Decisions)-derivedCount*minSavedBytes)
	}
}

func FuzzDecodeDerivedDecisions(f *testing.F) {
	for seed := range uint64(8) {
		batch, _ := drawBatch(rand.New(rand.NewPCG(seed, 0)))
		f.Add(batch.Encode())
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		var expected, actual Batch
		if expected.Decode(payload) == nil {
			require.NoError(t, actual.Decode(expected.Encode()))
			require.Equal(t, expected, actual)
		}
	})
}
