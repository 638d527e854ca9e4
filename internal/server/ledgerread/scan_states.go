package ledgerread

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
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	scanStatePath = "/scans/v1/retain"
	// A scan that has lasted for scanRenewalInterval renews its state on every member at that interval.
	scanRenewalInterval = 2 * time.Second
	scanStateTimeout    = 30 * time.Second
	maxScanStateCount   = 2
)

// AddScanStateRoute serves the other members' renewals, and passes the rest to routes.
func (s *Service) AddScanStateRoute(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != scanStatePath {
			routes.ServeHTTP(writer, request)
		} else if asOf, err := strconv.ParseUint(request.URL.Query().Get("as_of"), 10, 63); err != nil {
			http.Error(writer, fmt.Sprintf("query is %.64q, expected as_of=VERSION", request.URL.RawQuery), http.StatusBadRequest)
		} else if current := s.Replicas.Load(); current != nil {
			s.renewScanState(current, ledger.Version(asOf))
		}
	})
}

// hasSpaceForScanStates leaves room for compactions and snapshots. Each state retains at most one more copy of the store.
func (s *Service) hasSpaceForScanStates() bool {
	freeBytes, _, err := s.Disk.GetSpace()
	return err == nil && freeBytes > (1+maxScanStateCount)*s.Disk.StoreBytes.Load() && !s.Disk.IsLow()
}

func (s *Service) renewScanState(current *instance.Instance, asOf ledger.Version) {
	// Without the state, a scan only takes longer to move here.
	_ = current.UseScanStates(func(committed *store.Store, expiries map[ledger.Version]time.Time) error {
		if expiries[asOf].IsZero() {
			// A node that is catching up has not yet written the last flush point before asOf.
			if len(expiries) == maxScanStateCount || committed.GetPosition().LastID.Version < asOf || !s.hasSpaceForScanStates() {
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

// openScanState is history.Replica.OpenEarlierState.
func openScanState(ctx context.Context, current *instance.Instance, asOf ledger.Version) (history.Snapshot, ledger.Version) {
	var opened *store.ReadSnapshot
	if err := current.Gates.Store.Run(ctx, func(*blocking.Call) error {
		return current.UseScanStates(func(committed *store.Store, expiries map[ledger.Version]time.Time) (err error) {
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
	return newGuardedSnapshot(current, opened), opened.GetVersion()
}

// MaintainScanStates renews the states of this node's long scans, and removes the expired ones.
func (s *Service) MaintainScanStates(ctx context.Context, current *instance.Instance) {
	for timing.SleepUntilTick(ctx, scanRenewalInterval) {
		var requests sync.WaitGroup
		versions := current.Scanner.ListLongScans(time.Now(), scanRenewalInterval)
		for _, asOf := range versions[:min(len(versions), maxScanStateCount)] {
			for _, member := range s.Peers.List() {
				requests.Go(func() { s.requestScanState(ctx, current, member.ID, asOf) })
			}
		}
		requests.Wait()
		if err := current.UseScanStates(s.removeExpiredScanStates); err != nil && ctx.Err() == nil {
			s.Logger.Warn("the files of a finished scan remain", "error", err)
		}
	}
}

func (s *Service) requestScanState(ctx context.Context, current *instance.Instance, memberID ledger.NodeID, asOf ledger.Version) {
	ctx, cancel := context.WithTimeout(ctx, scanRenewalInterval/2)
	defer cancel()
	if memberID == s.Config.NodeID {
		s.renewScanState(current, asOf)
	} else if response, err := s.Peers.GetFromConnectedPeer(ctx, memberID, fmt.Sprintf("%s?as_of=%d", scanStatePath, asOf), nil); err == nil {
		_ = response.Body.Close() // The next renewal repeats a failed one.
	}
}

func (s *Service) removeExpiredScanStates(committed *store.Store, expiries map[ledger.Version]time.Time) error {
	for asOf, expiresAt := range expiries {
		if time.Now().After(expiresAt) || !s.hasSpaceForScanStates() {
			if err := committed.RemoveScanState(asOf); err != nil {
				return err
			}
			delete(expiries, asOf)
		}
	}
	return nil
}
