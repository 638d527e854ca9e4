package access

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// Table mirrors the committed principal records. It is safe for concurrent use.
//
// Invariant: a record is only ever replaced by a later one. A replica that
// reopens at an earlier version therefore brings no revoked credential back.
type Table struct {
	// version is a lower bound on the ledger version that the table reflects.
	version atomic.Uint64

	// changeCount grows, under mutex, before each change of byCredential.
	changeCount atomic.Uint64

	mutex        sync.RWMutex
	revision     transaction.Item
	byName       map[string]*Principal
	byCredential map[Credential]*Principal
	// pinKeys has the certificates whose pin key exists. One that was pinned before cluster version 3 has none.
	pinKeys map[Credential]bool
	// changed is closed and replaced at each change of a principal.
	changed chan struct{}
}

// NewTable returns a table that knows only the first admin. Any committed record
// of that name supersedes it.
func NewTable(firstAdmin Record) *Table {
	table := &Table{byName: map[string]*Principal{}, byCredential: map[Credential]*Principal{}, pinKeys: map[Credential]bool{}, changed: make(chan struct{})}
	table.addPrincipalLocked(newPrincipal(firstAdmin, ledger.TransactionID{}))
	return table
}

// ApplyItems adds committed system keys, and records that the table is complete
// through version. A record that it cannot decode counts as revoked.
func (t *Table) ApplyItems(items []transaction.Item, version ledger.Version) (err error) {
	if len(items) > 0 {
		t.mutex.Lock()
		for _, item := range items {
			err = errors.Join(err, t.applyItemLocked(item))
		}
		t.mutex.Unlock()
	}
	if version > t.GetVersion() {
		t.version.Store(uint64(version))
	}
	return err
}

func (t *Table) applyItemLocked(item transaction.Item) error {
	if string(item.Key) == transaction.PrincipalRevisionKey && item.ID.Version > t.revision.ID.Version {
		t.revision = transaction.Item{Key: []byte(transaction.PrincipalRevisionKey), Value: slices.Clone(item.Value), ID: item.ID}
	}
	if hash, isPin := strings.CutPrefix(string(item.Key), transaction.PinKeyPrefix); isPin && len(item.Value) > 0 {
		t.pinKeys[Credential{CertificateSHA256: hash}] = true
	}
	name, isPrincipal := strings.CutPrefix(string(item.Key), transaction.PrincipalKeyPrefix)
	previous := t.byName[name]
	if !isPrincipal || previous != nil && previous.ID.Version >= item.ID.Version {
		return nil
	}
	record, err := DecodeRecord(item.Value)
	if err == nil && record.Name != name {
		err = fmt.Errorf("record has the name %q", record.Name)
	}
	if err != nil {
		record, err = Record{Name: name, Revoked: true}, fmt.Errorf("principal %.80q of transaction %s: %w", name, item.ID, err)
	}
	t.changeCount.Add(1)
	if previous != nil {
		for _, credential := range previous.Credentials {
			if t.byCredential[credential] == previous {
				delete(t.byCredential, credential)
			}
			if !slices.Contains(record.Credentials, credential) {
				delete(t.pinKeys, credential)
			}
		}
		previous.markSuperseded()
	}
	t.addPrincipalLocked(newPrincipal(record, item.ID))
	close(t.changed)
	t.changed = make(chan struct{})
	return err
}

func (t *Table) getChangeSignal() <-chan struct{} {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.changed
}

func (t *Table) addPrincipalLocked(principal *Principal) {
	t.byName[principal.Name] = principal
	for _, credential := range principal.Credentials {
		t.byCredential[credential] = principal
	}
}

// GetVersion returns a version through which the table is complete. A principal
// that is not superseded after this call was current at that version or later.
func (t *Table) GetVersion() ledger.Version {
	return ledger.Version(t.version.Load())
}

// GetRevision returns the version of the last change that the table holds.
func (t *Table) GetRevision() ledger.Version {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.revision.ID.Version
}

// GetKeyCount returns the number of system keys that the table mirrors.
func (t *Table) GetKeyCount() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.revision.ID.IsZero() {
		return 0
	}
	return len(t.byName) + len(t.pinKeys) + 1
}

// FindPrincipal returns the holder of the first of credentials that has one, or nil.
func (t *Table) FindPrincipal(credentials ...Credential) *Principal {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, credential := range credentials {
		if principal := t.byCredential[credential]; principal != nil {
			return principal
		}
	}
	return nil
}

// CachedLookup is the last result of FindCachedPrincipal for one caller. The zero value has none.
type CachedLookup struct {
	table       *Table
	changeCount uint64
	credentials [2]Credential
	principal   *Principal
}

// FindCachedPrincipal is FindPrincipal, but repeats the result in cache if no principal has changed since.
// Among thousands of principals, the lookup would miss the processor's caches several times.
func (t *Table) FindCachedPrincipal(cache *CachedLookup, credentials *[2]Credential) *Principal {
	// The count precedes the lookup, so a change in between makes the next call repeat it.
	if changeCount := t.changeCount.Load(); cache.table != t || cache.changeCount != changeCount || cache.credentials != *credentials {
		*cache = CachedLookup{table: t, changeCount: changeCount, credentials: *credentials, principal: t.FindPrincipal(credentials[:]...)}
	}
	return cache.principal
}

// GetPrincipal returns the principal with name, revoked or not, or nil.
func (t *Table) GetPrincipal(name string) *Principal {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.byName[name]
}

// ListPrincipals returns every principal, revoked or not, in order of name.
func (t *Table) ListPrincipals() []*Principal {
	t.mutex.RLock()
	principals := slices.Collect(maps.Values(t.byName))
	t.mutex.RUnlock()
	slices.SortFunc(principals, func(a, b *Principal) int { return cmp.Compare(a.Name, b.Name) })
	return principals
}

// GetItems returns the committed content, for the ApplyItems of another table.
func (t *Table) GetItems() []transaction.Item {
	t.mutex.RLock()
	revision, principals := t.revision, slices.Collect(maps.Values(t.byName))
	t.mutex.RUnlock()
	if revision.ID.IsZero() {
		return nil
	}
	items := []transaction.Item{revision}
	for _, principal := range principals {
		if !principal.ID.IsZero() {
			items = append(items, transaction.Item{Key: transaction.GetPrincipalKey(principal.Name), Value: principal.Encode(), ID: principal.ID})
		}
	}
	return items
}
