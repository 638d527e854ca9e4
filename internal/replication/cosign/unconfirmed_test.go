package cosign

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

func TestOnlyAConnectedMajorityOfUnconfirmedCopiesLacksAWitness(t *testing.T) {
	t.Parallel()
	unconfirmed, closed, opening := RefusalUnconfirmedCopy.code, RefusalReplicaClosed.code, "replica is closed or damaged"
	for name, testCase := range map[string]struct {
		nodeID ledger.NodeID
		// bodies holds the response of each connected peer.
		bodies   map[ledger.NodeID]string
		expected bool
	}{
		"majority":                    {1, map[ledger.NodeID]string{2: unconfirmed, 3: unconfirmed}, true},
		"minority":                    {1, map[ledger.NodeID]string{2: unconfirmed, 6: unconfirmed}, false},
		"confirmed voter":             {1, map[ledger.NodeID]string{2: unconfirmed, 3: unconfirmed, 4: store.ErrNotRetained.Error()}, false},
		"closed voter":                {1, map[ledger.NodeID]string{2: closed, 3: unconfirmed, 4: unconfirmed}, true},
		"opening voter":               {1, map[ledger.NodeID]string{2: opening, 3: unconfirmed, 4: unconfirmed}, false},
		"voter 5 out of service":      {1, map[ledger.NodeID]string{2: unconfirmed, 3: unconfirmed, 5: opening}, true},
		"no majority without voter 5": {1, map[ledger.NodeID]string{2: unconfirmed, 5: opening}, false},
		"closed majority":             {1, map[ledger.NodeID]string{2: unconfirmed, 3: closed, 4: closed, 5: closed}, false},
		"voter without a service":     {1, map[ledger.NodeID]string{2: unconfirmed, 3: "404 page not found"}, false},
		"non-voter":                   {6, map[ledger.NodeID]string{1: unconfirmed, 2: unconfirmed, 3: unconfirmed}, false},
	} {
		confirmer := Confirmer{
			NodeID:      testCase.nodeID,
			GetVoterIDs: func() []ledger.NodeID { return []ledger.NodeID{1, 2, 3, 4, 5} },
			AskPeer: NewAskFunc(func(_ context.Context, id ledger.NodeID, _ string, _ http.Header) (*http.Response, error) {
				recorder := httptest.NewRecorder()
				statusCode := http.StatusNotFound
				if testCase.bodies[id] == closed || testCase.bodies[id] == opening {
					statusCode = http.StatusServiceUnavailable
				}
				http.Error(recorder, testCase.bodies[id], statusCode)
				return recorder.Result(), nil
			}),
		}
		actual := confirmer.HasOnlyUnconfirmedMajority(t.Context(), func(id ledger.NodeID) bool { return testCase.bodies[id] != "" },
			func(id ledger.NodeID) bool { return id == 5 })
		require.Equal(t, testCase.expected, actual, name)
	}
}
