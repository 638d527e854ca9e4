package successor

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

var testGenesis, polledLedgerID = &ledger.Genesis{LedgerID: strings.Repeat("a", 32)}, strings.Repeat("d", 32)

func newKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

// heldTransport answers one poll for each value that it receives.
type heldTransport chan struct{}

func (h heldTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	select {
	case <-h:
		return &http.Response{StatusCode: http.StatusOK, Header: http.Header{succession.StandbyLedgerHeader: {polledLedgerID}}, Body: io.NopCloser(strings.NewReader("{}"))}, nil
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

func startTracker(t *testing.T, directory string) (_ *Tracker, _ heldTransport, stop func()) {
	tracker, err := NewTracker(testGenesis, directory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var poller sync.WaitGroup
	transport := make(heldTransport)
	poller.Go(func() { tracker.PollStandbys(ctx, &http.Client{Transport: transport}, "http://") })
	return tracker, transport, func() { cancel(); poller.Wait() }
}

func applySettings(tracker *Tracker, version ledger.Version, key ed25519.PrivateKey, addresses ...string) {
	settings := succession.Settings{PublicKey: succession.GetPublicKey(key), StandbyAddresses: addresses}
	tracker.ApplyItems([]transaction.Item{{Key: []byte(succession.SettingsKey), Value: settings.Encode(), ID: ledger.TransactionID{Term: 2, Version: version}}})
	synctest.Wait()
}

func TestNodeAsksEachReplayedStandbyBeforeItServes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker, transport, stop := startTracker(t, t.TempDir())
		defer stop()
		answerPoll := func() {
			transport <- struct{}{}
			synctest.Wait()
		}
		tracker.ApplyItems(nil)
		applySettings(tracker, 5, newKey(1), "first:1")
		require.ErrorIs(t, tracker.GetView().CheckServing(), cluster.ErrUnavailable, "the node serves before it has asked a replayed standby")
		applySettings(tracker, 6, newKey(1), "second:1")
		answerPoll()
		require.ErrorIs(t, tracker.GetView().CheckServing(), cluster.ErrUnavailable, "the poll of an earlier standby counts for a later one")
		answerPoll()
		require.NoError(t, tracker.GetView().CheckServing())
		require.Equal(t, []string{polledLedgerID}, tracker.GetView().StandbyLedgerIDs)
		tracker.MarkCaughtUp()
		applySettings(tracker, 7, newKey(1), "third:1")
		require.NoError(t, tracker.GetView().CheckServing(), "a new standby pauses the clients")
		require.Empty(t, tracker.GetView().StandbyLedgerIDs)
	})
}

func TestReplayRevivesNoReplacedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		tracker, _, stop := startTracker(t, directory)
		applySettings(tracker, 5, newKey(1))
		applySettings(tracker, 9, newKey(2))
		stop()
		tracker, _, stop = startTracker(t, directory)
		defer stop()
		applySettings(tracker, 5, newKey(1))
		statement := succession.Statement{
			PredecessorID: testGenesis.LedgerID, SuccessorID: strings.Repeat("b", 32), LastKeptID: ledger.GenesisID, GenesisHash: strings.Repeat("c", 64), Addresses: []string{"new:1"},
		}
		require.ErrorIs(t, tracker.AcceptStatement(statement.Sign(newKey(1))), succession.ErrInvalidStatement, "a replaced key is accepted")
		require.NoError(t, tracker.AcceptStatement(statement.Sign(newKey(2))))
	})
}
