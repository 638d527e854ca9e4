package client

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/httpapi"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

// memoryBackend is a single-copy store with a request table.
type memoryBackend struct {
	// The interfaces are nil: they stand for the methods that no test calls.
	service.Backend
	service.LedgerBackend

	mutex    sync.Mutex
	entries  map[string]transaction.Entry
	outcomes map[RequestID]transaction.Result
	lastID   TransactionID
	// faults, if set, makes submissions stall, fail, or lose their results.
	faults     *rand.Rand
	faultCount int
}

// startAPINodes serves backend through three instances of the real HTTP API.
func startAPINodes(t *testing.T, faults *rand.Rand) (*Client, *memoryBackend) {
	backend := &memoryBackend{
		entries: map[string]transaction.Entry{}, outcomes: map[RequestID]transaction.Result{},
		lastID: ledger.GenesisID, faults: faults,
	}
	var endpoints []string
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		logger := slog.New(slog.DiscardHandler)
		limits, err := admission.ComputeLimits(1<<30, 65_536, 8)
		require.NoError(t, err)
		controller := admission.NewController(limits, func() int { return 0 })
		server := httpapi.NewServer(httpapi.Options{Admission: controller, Service: service.New(service.Options{Backend: backend, Ledger: backend, Logger: logger}), Registry: prometheus.NewRegistry(), Logger: logger, LoopbackOnly: true})
		var serving sync.WaitGroup
		serving.Go(func() { assert.NoError(t, server.Serve(listener)) })
		t.Cleanup(func() {
			assert.NoError(t, server.Shutdown(context.Background()))
			serving.Wait()
		})
		endpoints = append(endpoints, "http://"+listener.Addr().String())
	}
	return newMockClient(t, Options{Endpoints: endpoints}), backend
}

func (b *memoryBackend) SubmitRequests(_ context.Context, requests []transaction.Request, results []transaction.Result, waitAccepted bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// Requests from answeredCount on report quorum_lost; some of them execute.
	executedCount, answeredCount := len(requests), len(requests)
	if b.faults != nil && b.faults.IntN(4) == 0 {
		b.faultCount++
		executedCount = b.faults.IntN(len(requests) + 1)
		answeredCount = b.faults.IntN(executedCount + 1)
		if b.faults.IntN(8) == 0 {
			b.mutex.Unlock()
			time.Sleep(3 * DefaultMinHedgeDelay)
			b.mutex.Lock()
		}
	}
	for index := range requests {
		if index < executedCount {
			results[index] = b.executeRequestLocked(&requests[index])
		}
		if index >= answeredCount {
			results[index] = transaction.Result{Code: transaction.QuorumLost}
		} else if waitAccepted && results[index].Code == transaction.Committed {
			results[index].Code = transaction.Accepted
		}
	}
}

func (b *memoryBackend) executeRequestLocked(request *transaction.Request) (result transaction.Result) {
	requestID := RequestID{ClientID: string(request.ClientID), Number: request.Number}
	if retained, exists := b.outcomes[requestID]; exists {
		return retained
	}
	defer func() { b.outcomes[requestID] = result }()
	for index, condition := range request.Conditions {
		entry, exists := b.entries[string(condition.Key)]
		if exists == (condition.Kind == transaction.KeyAbsent) ||
			(condition.Kind == transaction.ValueEquals && !bytes.Equal(entry.Value, condition.Value)) ||
			(condition.Kind == transaction.IDEquals && entry.ID != condition.ID) {
			return transaction.Result{Code: transaction.ConditionFailed, ConditionIndex: uint32(index)}
		}
	}
	b.lastID.Version++
	for _, write := range request.Writes {
		b.entries[string(write.Key)] = transaction.Entry{ID: b.lastID, Value: bytes.Clone(write.Value)}
		if write.Delete {
			delete(b.entries, string(write.Key))
		}
	}
	return transaction.Result{Code: transaction.Committed, ID: b.lastID}
}

func (b *memoryBackend) GetItems(_ context.Context, keys [][]byte, _ int, _ service.Consistency) (transaction.Page, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	page := transaction.Page{ReadAt: b.lastID}
	for _, key := range keys {
		if entry, exists := b.entries[string(key)]; exists {
			page.Items = append(page.Items, transaction.Item{Key: key, Value: entry.Value, ID: entry.ID})
		}
	}
	return page, nil
}

func (b *memoryBackend) ScanItems(_ context.Context, scan transaction.ScanRange, _ service.Consistency) (transaction.Page, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	page := transaction.Page{ReadAt: b.lastID}
	for _, key := range slices.Sorted(maps.Keys(b.entries)) {
		if strings.HasPrefix(key, string(scan.Prefix)) && key > string(scan.StartAfter) {
			if page.HasMore = len(page.Items) == scan.Limit; page.HasMore {
				break
			}
			page.Items = append(page.Items, transaction.Item{Key: []byte(key), Value: b.entries[key].Value, ID: b.entries[key].ID})
		}
	}
	return page, nil
}

// ScanItemsAsOf reads the newest version, which the client accepts only if it asked for that one.
func (b *memoryBackend) ScanItemsAsOf(ctx context.Context, scan transaction.ScanRange, _ TransactionID) (transaction.Page, error) {
	page, err := b.ScanItems(ctx, scan, service.Consistency{})
	if page.HasMore {
		page.NextStartAfter = page.Items[len(page.Items)-1].Key
	}
	return page, err
}

func (b *memoryBackend) GetTransactionStatus(_ context.Context, id TransactionID) (transaction.Status, error) {
	if id.Version > b.GetStatus().Committed.Version {
		return transaction.StatusUnknown, nil
	}
	return transaction.StatusCommitted, nil
}

func (b *memoryBackend) GetCheckpoint(context.Context) (ledger.Checkpoint, []byte, error) {
	return ledger.Checkpoint{Version: 1, Root: ledger.Hash{0xab}}, []byte("note\n"), nil
}

func (b *memoryBackend) GetStatus() cluster.Status {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return cluster.Status{
		NodeID: 1, Role: cluster.RoleLeader, LeaderID: 1, Term: 1, RollbackEpoch: 2, Committed: b.lastID,
		Members:     []cluster.MemberStatus{{ID: 1, PeerAddress: "peer", ClientAddress: "client", Connected: true}},
		ClusterName: "test", LedgerID: "ledger", Ready: true, Detail: "detail", CheckpointVersion: 1, CheckpointRoot: "ab",
	}
}

func (b *memoryBackend) getFaultCount() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.faultCount
}

func (*memoryBackend) ConfirmClusterVersion(context.Context, ledger.ClusterVersion) (ledger.ClusterVersion, error) {
	return ledger.MaxClusterVersion, nil
}
