package service

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/ledger"
)

var gateCredential = access.Credential{TokenSHA256: access.ComputeHash([]byte("gate"))}

func newGateRecord(name string) access.Record {
	return access.Record{Name: name, Grants: []access.Grant{{Rights: access.AllRights}}, Credentials: []access.Credential{gateCredential}}
}

// laggingBackend is a follower that applies pendingRecords at its next linearizable read.
type laggingBackend struct {
	Backend
	principals     *access.Table
	pendingRecords []access.Record
	isPartitioned  bool
	author         string
}

func (b *laggingBackend) GetItems(ctx context.Context, _ [][]byte, _ int, _ Consistency) (transaction.Page, error) {
	if b.isPartitioned {
		<-ctx.Done()
		return transaction.Page{}, cluster.ErrTimeout
	}
	for ; len(b.pendingRecords) > 0; b.pendingRecords = b.pendingRecords[1:] {
		record, id := b.pendingRecords[0], ledger.TransactionID{Term: 2, Version: b.principals.GetVersion() + 1}
		if err := b.principals.ApplyItems([]transaction.Item{{Key: transaction.GetPrincipalKey(record.Name), Value: record.Encode(), ID: id}}, id.Version); err != nil {
			return transaction.Page{}, err
		}
	}
	return transaction.Page{}, nil
}

func (b *laggingBackend) SubmitRequests(_ context.Context, requests []transaction.Request, results []transaction.Result, _ bool) {
	if results[0].Code = transaction.PrincipalChanged; len(b.pendingRecords) == 0 {
		b.author, results[0].Code = string(requests[0].Principal), transaction.Committed
	}
}

type version2Ledger struct{ LedgerBackend }

func (version2Ledger) ConfirmClusterVersion(context.Context, ledger.ClusterVersion) (ledger.ClusterVersion, error) {
	return ledger.ClusterVersion2, nil
}

// startGateCall returns a call that is authorized as the principal gate-old.
func startGateCall(t *testing.T, operation *Operation) (*Service, *laggingBackend, *Call) {
	backend := &laggingBackend{principals: access.NewTable(access.Record{Name: "admin"}), pendingRecords: []access.Record{newGateRecord("gate-old")}}
	limits, err := admission.ComputeLimits(1<<30, admission.MinDescriptorLimit, 8)
	require.NoError(t, err)
	s, call := New(Options{Backend: backend, Ledger: version2Ledger{}, Principals: backend.principals}), &Call{Credentials: [2]access.Credential{gateCredential}}
	call.Start(admission.NewController(limits, func() int { return 0 }).AdmitConnection(nil))
	t.Cleanup(call.Finish)
	call.RestartTimeout(time.Minute)
	require.Nil(t, s.Authorize(call, operation))
	return s, backend, call
}

func TestWriteExecutesOnlyAsTheRequiredPrincipal(t *testing.T) {
	for requiredName, expectedAuthor := range map[string]string{"gate-old": "", "gate-new": "gate-new", "other": ""} {
		t.Run(requiredName, func(t *testing.T) {
			s, backend, call := startGateCall(t, OperationWrite)
			backend.pendingRecords = []access.Record{{Name: "gate-old", Revoked: true}, newGateRecord("gate-new")}
			failure := s.RequirePrincipal(call, requiredName)
			if failure == nil {
				_, failure = s.SubmitTransaction(call, transaction.Request{Writes: []transaction.Write{{Key: []byte("key")}}}, false)
			}
			require.Equal(t, expectedAuthor, backend.author)
			require.Equal(t, expectedAuthor == "", failure != nil && failure.Code == CodeUnauthenticated)
		})
	}
}

func TestConfirmationOfPrincipalsDoesNotRestartTheTimeout(t *testing.T) {
	for _, testCase := range []struct{ timeout, readDuration, expectedDuration time.Duration }{
		{10 * time.Second, 6 * time.Second, 10 * time.Second},
		{10 * time.Second, 10 * time.Second, 11 * time.Second},
		{time.Second, time.Second, 1200 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, backend, call := startGateCall(t, OperationReadLedger)
			backend.isPartitioned = true
			time.Sleep(maxPrincipalsAge)
			startedAt := time.Now()
			call.RestartTimeout(testCase.timeout)
			time.Sleep(testCase.readDuration)
			require.Equal(t, CodeUnavailable, s.ConfirmPrincipalsRecent(call, nil, testCase.timeout).Code)
			require.Equal(t, testCase.expectedDuration, time.Since(startedAt))
		})
	}
}

// relayingBackend is a follower that reaches the leader only through relay.
type relayingBackend struct {
	Backend
	LedgerBackend
	relay *laggingBackend
}

func (relayingBackend) GetItems(context.Context, [][]byte, int, Consistency) (transaction.Page, error) {
	return transaction.Page{}, cluster.ErrRelayOnly
}

func (b relayingBackend) SyncRelayedPrincipals(ctx context.Context) error {
	_, err := b.relay.GetItems(ctx, nil, 0, Consistency{})
	return err
}

func TestRelayingNodeConfirmsTheCallerOfWhoami(t *testing.T) {
	s, relay, call := startGateCall(t, OperationInspectNode)
	s.backend, s.ledger = relayingBackend{relay: relay}, relayingBackend{relay: relay}
	_, _, failure := s.GetOwnPrincipal(call, true)
	require.Nil(t, failure)

	relay.pendingRecords = []access.Record{{Name: "gate-old", Revoked: true}}
	_, _, failure = s.GetOwnPrincipal(call, true)
	require.Equal(t, errUnknownCredential, failure)
}

func TestRelayingNodeNamesThePrincipalOfAWrite(t *testing.T) {
	s, relay, call := startGateCall(t, OperationWrite)
	s.backend, s.ledger = relayingBackend{relay: relay}, relayingBackend{relay: relay}
	require.Contains(t, s.RequirePrincipal(call, "?").Message, `the credential belongs to principal "gate-old"`)

	relay.pendingRecords = []access.Record{{Name: "gate-old", Revoked: true}, newGateRecord("gate-new")}
	require.Equal(t, new("gate-new"), s.RequirePrincipal(call, "?").Principal, "principal after a change that only the relay has")
	relay.isPartitioned = true
	call.RestartTimeout(time.Millisecond)
	require.Equal(t, CodeUnavailable, s.RequirePrincipal(call, "?").Code)
}
