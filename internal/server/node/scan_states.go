package node

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/blocking"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/server/history"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	scanStatePath = "/scans/v1/retain"
	// A scan that has lasted for scanRenewalInterval renews its state on every member at that interval.
	scanRenewalInterval = 2 * time.Second
	scanStateTimeout    = 30 * time.Second
	// restoredScanStateTimeout is shorter, so that a state expires also on a node that keeps restarting.
	restoredScanStateTimeout = 8 * time.Second
	maxScanStateCount        = 2
)

// scanStates keeps the store's scan states for the long scans of all members. A scan can then
// continue on any node, also after its restart, without undoing every write since its version.
type scanStates struct {
	mutex    sync.Mutex
	expiries map[ledger.Version]time.Time
}

// addScanStateRoute serves the other members' renewals, and passes the rest to routes.
func (n *Node) addScanStateRoute(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != scanStatePath {
			routes.ServeHTTP(writer, request)
		} else if asOf, err := strconv.ParseUint(request.URL.Query().Get("as_of"), 10, 63); err != nil {
			http.Error(writer, fmt.Sprintf("query is %.64q, expected as_of=VERSION", request.URL.RawQuery), http.StatusBadRequest)
		} else if current := n.instance.Load(); current != nil {
			n.renewScanState(current, ledger.Version(asOf))
		}
	})
}

// hasSpaceForScanStates leaves room for compactions and snapshots. Each state retains at most one more copy of the store.
func (n *Node) hasSpaceForScanStates() bool {
	freeBytes, _, err := n.getDiskSpace()
	return err == nil && freeBytes > (1+maxScanStateCount)*n.storeBytes.Load() && !n.isDiskLow()
}

func (n *Node) renewScanState(current *instance, asOf ledger.Version) {
	// Without the state, a scan only takes longer to move here.
	_ = current.useScanStates(func(committed *store.Store, expiries map[ledger.Version]time.Time) error {
		if expiries[asOf].IsZero() {
			// A node that is catching up has not yet written the last flush point before asOf.
			if len(expiries) == maxScanStateCount || committed.GetPosition().LastID.Version < asOf || !n.hasSpaceForScanStates() {
				return nil
			}
			if err := committed.CreateScanState(asOf); err != nil {
				return err
			}
		}
		expiries[asOf] = time.Now().Add(scanStateTimeout)
		return nil
	})
}

func (i *instance) useScanStates(use func(*store.Store, map[ledger.Version]time.Time) error) error {
	return i.useReplica(func() error {
		i.scanStates.mutex.Lock()
		defer i.scanStates.mutex.Unlock()
		if i.scanStates.expiries == nil {
			i.scanStates.expiries = map[ledger.Version]time.Time{}
			for _, asOf := range i.replica.GetStore().ListScanStates() {
				i.scanStates.expiries[asOf] = time.Now().Add(restoredScanStateTimeout)
			}
		}
		return use(i.replica.GetStore(), i.scanStates.expiries)
	})
}

// openScanState is history.Replica.OpenEarlierState.
func (i *instance) openScanState(ctx context.Context, asOf ledger.Version) (history.Snapshot, ledger.Version) {
	var opened *store.ReadSnapshot
	if err := i.gates.store.Run(ctx, func(*blocking.Call) error {
		return i.useScanStates(func(committed *store.Store, expiries map[ledger.Version]time.Time) (err error) {
			if !expiries[asOf].IsZero() {
				opened, err = committed.OpenScanState(asOf)
			}
			return err
		})
	}, func() {
		if opened != nil {
			opened.Close()
		}
	}); err != nil || opened == nil {
		return nil, 0
	}
	return newGuardedSnapshot(i, opened), opened.GetVersion()
}

// maintainScanStates renews the states of this node's long scans, and removes the expired ones.
func (m *maintainer) maintainScanStates(ctx context.Context) {
	for timing.SleepUntilTick(ctx, scanRenewalInterval) {
		var requests sync.WaitGroup
		versions := m.current.scanner.ListLongScans(time.Now(), scanRenewalInterval)
		for _, asOf := range versions[:min(len(versions), maxScanStateCount)] {
			for _, member := range m.members.list() {
				requests.Go(func() { m.requestScanState(ctx, member.ID, asOf) })
			}
		}
		requests.Wait()
		if err := m.current.useScanStates(m.removeExpiredScanStates); err != nil && ctx.Err() == nil {
			m.logger.Warn("the files of a finished scan remain", "error", err)
		}
	}
}

func (m *maintainer) requestScanState(ctx context.Context, memberID ledger.NodeID, asOf ledger.Version) {
	ctx, cancel := context.WithTimeout(ctx, scanRenewalInterval/2)
	defer cancel()
	if memberID == m.config.NodeID {
		m.renewScanState(m.current, asOf)
	} else if response, err := m.getFromConnectedPeer(ctx, memberID, fmt.Sprintf("%s?as_of=%d", scanStatePath, asOf), nil); err == nil {
		_ = response.Body.Close() // The next renewal repeats a failed one.
	}
}

func (m *maintainer) removeExpiredScanStates(committed *store.Store, expiries map[ledger.Version]time.Time) error {
	for asOf, expiresAt := range expiries {
		if time.Now().After(expiresAt) || !m.hasSpaceForScanStates() {
			if err := committed.RemoveScanState(asOf); err != nil {
				return err
			}
			delete(expiries, asOf)
		}
	}
	return nil
}
