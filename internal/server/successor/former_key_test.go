package successor

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// statementTransport answers each poll with its statements.
type statementTransport []succession.SignedStatement

func (s statementTransport) RoundTrip(*http.Request) (*http.Response, error) {
	content, err := json.Marshal(succession.StatementList{Statements: s})
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(content))}, err
}

func signStatement(keySeed byte) succession.SignedStatement {
	return succession.Statement{
		PredecessorID: testGenesis.LedgerID, SuccessorID: polledLedgerID, LastKeptID: ledger.TransactionID{Term: 2, Version: 3},
		GenesisHash: strings.Repeat("0", 64), Addresses: []string{"standby:1"},
	}.Sign(newKey(keySeed))
}

func newTrackerWithSettings(t *testing.T, settings succession.Settings) *Tracker {
	tracker, err := NewTracker(testGenesis, t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	tracker.ApplyItems([]transaction.Item{{Key: []byte(succession.SettingsKey), Value: settings.Encode(), ID: ledger.TransactionID{Term: 2, Version: 9}}})
	return tracker
}

func TestStandbyStopsItsClusterWithEachKeySinceItsRegistration(t *testing.T) {
	const keyCount = 5
	random := rand.New(rand.NewPCG(430, 0))
	for range 12 {
		currentSeed := byte(0)
		settings := succession.Settings{PublicKey: succession.GetPublicKey(newKey(currentSeed))}
		// knownSeeds are the keys that the standby can have. It is nil while none is registered.
		var knownSeeds map[byte]bool
		for step := 0; step < 10 || knownSeeds == nil; step++ {
			var change succession.SettingsChange
			switch {
			case random.IntN(3) > 0:
				currentSeed = byte(random.IntN(keyCount))
				change.PublicKey = succession.GetPublicKey(newKey(currentSeed))
			case knownSeeds == nil:
				change.AddedAddresses, knownSeeds = []string{"standby:1"}, map[byte]bool{}
			default:
				change.RemovedAddresses, knownSeeds = []string{"standby:1"}, nil
			}
			if knownSeeds != nil {
				knownSeeds[currentSeed] = true
			}
			var err error
			settings, err = settings.ApplyChange(change)
			require.NoError(t, err)
			repeated, err := settings.ApplyChange(change)
			require.NoError(t, err)
			require.Equal(t, settings.Encode(), repeated.Encode(), "a repeated change changes the settings")
		}
		for seed := range byte(keyCount) {
			tracker, signed := newTrackerWithSettings(t, settings), signStatement(seed)
			if seed != currentSeed {
				require.ErrorIs(t, tracker.AcceptStatement(signed), succession.ErrInvalidStatement, "any sender stops the node with a replaced key")
			}
			tracker.pollStandby(t.Context(), &http.Client{Transport: statementTransport{signed}}, "http://", "standby:1")
			require.Equal(t, knownSeeds[seed], tracker.GetView().Successor != nil, "whether a promotion with key %d stops the node; the standby can have the keys %v", seed, knownSeeds)
		}
	}
}

func TestClientsGetTheStatementOfTheNewestKey(t *testing.T) {
	tracker := newTrackerWithSettings(t, succession.Settings{PublicKey: succession.GetPublicKey(newKey(2)), FormerKeys: []succession.PublicKey{succession.GetPublicKey(newKey(1))}})
	tracker.pollStandby(t.Context(), &http.Client{Transport: statementTransport{signStatement(1), signStatement(2)}}, "http://", "standby:1")
	require.Equal(t, signStatement(2), tracker.GetView().SignedSuccessor)
}
