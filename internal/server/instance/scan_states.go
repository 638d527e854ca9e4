package instance

import (
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// restoredScanStateTimeout is short, so that a state expires also on a node that keeps restarting.
const restoredScanStateTimeout = 8 * time.Second

// scanStates keeps the store's scan states for the long scans of all members. A scan can then
// continue on any node, also after its restart, without undoing every write since its version.
type scanStates struct {
	mutex    sync.Mutex
	expiries map[ledger.Version]time.Time
}

// UseScanStates passes use the expiry of each scan state, which it may change.
func (i *Instance) UseScanStates(use func(*store.Store, map[ledger.Version]time.Time) error) error {
	return i.UseReplica(func() error {
		i.scanStates.mutex.Lock()
		defer i.scanStates.mutex.Unlock()
		if i.scanStates.expiries == nil {
			i.scanStates.expiries = map[ledger.Version]time.Time{}
			for _, asOf := range i.Replica.GetStore().ListScanStates() {
				i.scanStates.expiries[asOf] = time.Now().Add(restoredScanStateTimeout)
			}
		}
		return use(i.Replica.GetStore(), i.scanStates.expiries)
	})
}
