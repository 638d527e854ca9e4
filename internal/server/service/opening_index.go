package service

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

const (
	// maxIndexedNameCount bounds the opening IDs and principals in an openingIndex, to a few MiB.
	maxIndexedNameCount = 50_000
	// A result is reused for minOpeningLifetime, plus openingLifetimeFactor times the duration of its scan.
	minOpeningLifetime    = 10 * time.Second
	openingLifetimeFactor = 10
	// minOpeningScanInterval lets the openings of many terminals share a scan.
	minOpeningScanInterval = 100 * time.Millisecond
)

// getOpeningID returns the part of an outbox's client ID that all entries of one opening share.
func getOpeningID(clientID string) string {
	return clientID[:max(strings.LastIndexByte(clientID, '.'), 0)]
}

// openingIndex finds the principals that have used the client IDs of an outbox's opening. The request table is ordered by principal,
// so one scan of it answers all waiting calls. A principal reuses its answer, because only an earlier release leaves no claim of a later use.
type openingIndex struct {
	mutex     sync.Mutex
	results   map[string]openingResult
	nameCount int
	// next collects the opening IDs for the next scan, or is nil.
	next       *openingScan
	isScanning bool
}

type openingResult struct {
	principals []string
	// askers are the principals whose calls preceded the scan. It does not cover the copy that another one sends.
	askers     []string
	expiryTime time.Time
}

type openingScan struct {
	// askers has the principals that wait for each opening ID.
	askers map[string][]string
	// principals and err are set before done is closed.
	principals map[string][]string
	err        error
	done       chan struct{}
}

// findPrincipals returns names that the caller must not modify.
func (i *openingIndex) findPrincipals(ctx context.Context, backend LedgerBackend, asker, openingID string) ([]string, error) {
	i.mutex.Lock()
	if known := i.results[openingID]; slices.Contains(known.askers, asker) && time.Now().Before(known.expiryTime) {
		i.mutex.Unlock()
		return known.principals, nil
	}
	if i.next == nil {
		i.next = &openingScan{askers: map[string][]string{}, principals: map[string][]string{}, done: make(chan struct{})}
	}
	scan := i.next
	if len(scan.askers) >= maxIndexedNameCount {
		i.mutex.Unlock()
		return nil, fmt.Errorf("%w: %d openings of outboxes wait for a search", cluster.ErrUnavailable, maxIndexedNameCount)
	}
	if !slices.Contains(scan.askers[openingID], asker) {
		scan.askers[openingID] = append(scan.askers[openingID], asker)
	}
	if !i.isScanning {
		i.isScanning = true
		go i.runScans(backend)
	}
	i.mutex.Unlock()
	select {
	case <-scan.done:
		return scan.principals[openingID], scan.err
	case <-ctx.Done():
		return nil, cluster.ErrTimeout
	}
}

// runScans outlives the calls, so that a retry finds the answer. It uses at most half of one processor.
func (i *openingIndex) runScans(backend LedgerBackend) {
	for scan := i.takeNextScan(); scan != nil; scan = i.takeNextScan() {
		startTime := time.Now()
		var keys []RequestKey
		keys, scan.err = backend.ListClients(func(clientID string) bool { return scan.askers[getOpeningID(clientID)] != nil })
		for _, key := range keys {
			openingID := getOpeningID(string(key.ClientID))
			scan.principals[openingID] = append(scan.principals[openingID], string(key.Principal))
		}
		for openingID, names := range scan.principals {
			slices.Sort(names)
			scan.principals[openingID] = slices.Clone(slices.Compact(names))
		}
		if scan.err == nil {
			i.addResults(scan, time.Now().Add(minOpeningLifetime+openingLifetimeFactor*time.Since(startTime)))
		}
		close(scan.done)
		time.Sleep(max(time.Since(startTime), minOpeningScanInterval))
	}
}

func (i *openingIndex) takeNextScan() (scan *openingScan) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	scan, i.next, i.isScanning = i.next, nil, i.next != nil
	return scan
}

func (i *openingIndex) addResults(scan *openingScan, expiryTime time.Time) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.results == nil || i.nameCount >= maxIndexedNameCount {
		i.results, i.nameCount = map[string]openingResult{}, 0
	}
	for openingID, askers := range scan.askers {
		i.results[openingID] = openingResult{scan.principals[openingID], askers, expiryTime}
		i.nameCount += len(askers) + len(scan.principals[openingID])
	}
}
