package history

import (
	"maps"
	"slices"

	"hubbard.example/ledgerkv/internal/base/lru"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// EntryReader returns the last write of key, which may be a delete. It omits an expired one.
type EntryReader func(key []byte) (transaction.Entry, error)

const (
	maxProgressBytes      = 8 << 20
	progressOverheadBytes = 160
)

// Getter reads keys and their histories as of an earlier version. It is safe for concurrent use.
type Getter struct {
	// progress holds the version that a recent search reached, so that a retry after a timeout continues it.
	progress *lru.Cache[keyAsOf, ledger.Version]
}

type keyAsOf struct {
	key  string
	asOf ledger.Version
}

// NewGetter returns the Getter of one open ledger.
func NewGetter() *Getter {
	return &Getter{progress: lru.New[keyAsOf, ledger.Version](maxProgressBytes)}
}

// GetItems returns those of keys that existed at asOf, in request order. If they exceed
// maxBytes, the page is incomplete and has HasMore set. readEntry must not be behind asOf.
func (g *Getter) GetItems(openSource SourceFactory, readEntry EntryReader, newFinder DeleteFinderFactory,
	keys [][]byte, asOf ledger.TransactionID, maxBytes int,
) (transaction.Page, error) {
	page := transaction.Page{ReadAt: asOf, Items: make([]transaction.Item, len(keys))}
	oversized := transaction.Page{ReadAt: asOf, HasMore: true}
	changed := map[string]ledger.Version{}
	// deleted has the keys whose last write precedes asOf, and is a delete or a put that has expired.
	deleted := map[string]ledger.Version{}
	unchangedBytes := 0
	for index, key := range keys {
		switch entry, err := readEntry(key); {
		case err != nil:
			return transaction.Page{}, err
		case entry.ID.IsZero():
			changed[string(key)] = afterAllVersions
		case entry.ID.Version > asOf.Version:
			changed[string(key)] = entry.ID.Version
		case entry.HasValue():
			page.Items[index] = transaction.Item{Key: key, Value: entry.Value, ID: entry.ID}
			if unchangedBytes += len(key) + len(entry.Value); unchangedBytes > maxBytes {
				return oversized, nil
			}
		default:
			deleted[string(key)] = entry.ID.Version
		}
	}
	if err := g.findPuts(openSource, readEntry, newFinder, changed, deleted, asOf.Version); err != nil {
		return transaction.Page{}, err
	}
	for index, key := range keys {
		if version := changed[string(key)]; version != 0 {
			page.Items[index] = newUnloadedItem(key, version)
		}
	}
	count, err := loadValues(openSource, page.Items, maxBytes-unchangedBytes, func() bool { return false })
	if err != nil {
		return transaction.Page{}, err
	}
	page.Items = slices.DeleteFunc(page.Items, func(item transaction.Item) bool { return item.ID.IsZero() })
	for _, item := range page.Items {
		maxBytes -= len(item.Key) + len(item.Value)
	}
	if count < len(keys) || maxBytes < 0 {
		return oversized, nil
	}
	return page, nil
}

// findPuts lowers each of versions to the write that gave its key the value at asOf, to a delete, or to 0.
// It adds those of deleted that may be puts which expired after asOf.
func (g *Getter) findPuts(openSource SourceFactory, readEntry EntryReader, newFinder DeleteFinderFactory, versions, deleted map[string]ledger.Version, asOf ledger.Version) error {
	if len(versions)+len(deleted) == 0 {
		return nil
	}
	// These cuts are read last, so they include each that has hidden one of the entries.
	cuts, cutsVersion, err := readCuts(readEntry)
	if err != nil {
		return err
	}
	source, release := openSource()
	defer release()
	findDelete := newFinder(release)
	if err := g.continueSearch(source, findDelete, versions, asOf); err != nil {
		return err
	}
	affected := map[string]ledger.Version{}
	for _, candidates := range []map[string]ledger.Version{versions, deleted} {
		for key, version := range candidates {
			if expired := cuts.GetExpiredVersion([]byte(key)); expired != 0 && version <= expired {
				affected[key] = version
			}
		}
	}
	if len(affected) > 0 && cutsVersion > asOf {
		err = g.applyCuts(source, findDelete, affected, cuts, cutsVersion, asOf)
	} else {
		for key := range affected {
			affected[key] = 0
		}
	}
	maps.Copy(versions, affected)
	return err
}

// continueSearch is findVersions from the versions that earlier attempts reached.
func (g *Getter) continueSearch(source Source, findDelete DeleteFinder, versions map[string]ledger.Version, asOf ledger.Version) error {
	for key := range versions {
		if reached, found := g.progress.Get(keyAsOf{key, asOf}); found {
			versions[key] = reached
		}
	}
	err := findVersions(source, findDelete, versions, asOf)
	for key, reached := range versions {
		g.progress.Put(keyAsOf{key, asOf}, reached, len(key)+progressOverheadBytes)
	}
	return err
}
