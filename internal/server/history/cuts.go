package history

import (
	"cmp"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

// A cut removes keys without writing them, so no link leads to it. A put is a key's value at a version
// only if the cuts of that version leave it, and those are the value that ledger.CutsKey had then.

// GetCuts returns the cuts at asOf that can remove a key with prefix. readEntry must not be behind asOf.
func (g *Getter) GetCuts(openSource SourceFactory, readEntry EntryReader, newFinder DeleteFinderFactory, prefix string, asOf ledger.Version) (ledger.Cuts, error) {
	cuts, version, err := readCuts(readEntry)
	if err == nil && version > asOf && len(cuts.SelectOverlapping(prefix)) > 0 {
		source, release := openSource()
		defer release()
		cuts, err = g.findEarlierCuts(source, newFinder(release), version, asOf)
	}
	return cuts.SelectOverlapping(prefix), err
}

// readCuts returns the store's cuts, and the version that wrote them.
func readCuts(readEntry EntryReader) (ledger.Cuts, ledger.Version, error) {
	entry, err := readEntry([]byte(ledger.CutsKey))
	if err != nil || !entry.HasValue() {
		return nil, 0, err
	}
	change, err := ledger.DecodeCutChange(entry.Value, entry.ID.Version)
	return change.Cuts, entry.ID.Version, err
}

// findEarlierCuts returns the cuts at asOf. laterVersion is a write of ledger.CutsKey after it.
func (g *Getter) findEarlierCuts(source Source, findDelete DeleteFinder, laterVersion, asOf ledger.Version) (ledger.Cuts, error) {
	key := []byte(ledger.CutsKey)
	// If the index has a later write, it has all earlier ones. Otherwise the links pass only writes above the horizon.
	version, err := findDelete(key, asOf+1, afterAllVersions)
	if err == nil && version != 0 {
		version, err = findExpiredDelete(source, findDelete, key, ledger.GenesisID.Version, asOf)
	} else if err == nil {
		versions := map[string]ledger.Version{ledger.CutsKey: laterVersion}
		err = g.continueSearch(source, findDelete, versions, asOf)
		version = versions[ledger.CutsKey]
	}
	if err != nil || version == 0 {
		return nil, err
	}
	var record ledger.Record
	write, err := readWrite(source, &record, key, version)
	if err != nil {
		return nil, err
	}
	change, err := ledger.DecodeCutChange(write.Value, version)
	return change.Cuts, err
}

// applyCuts corrects versions, which findVersions has lowered to asOf. It adds the puts that expired after asOf and have since
// lost their links, and removes those that had expired by then. laterCuts are those of the write at laterVersion, which follows asOf.
func (g *Getter) applyCuts(source Source, findDelete DeleteFinder, versions map[string]ledger.Version, laterCuts ledger.Cuts, laterVersion, asOf ledger.Version) error {
	cuts, err := g.findEarlierCuts(source, findDelete, laterVersion, asOf)
	for key, version := range versions {
		if err != nil {
			return err
		}
		expired := cuts.GetExpiredVersion([]byte(key))
		if first, last := max(expired, findFirstPolicy(laterCuts, key))+1, min(asOf, laterCuts.GetExpiredVersion([]byte(key))); version == 0 && first <= last {
			version, err = findExpiredDelete(source, findDelete, []byte(key), first, asOf)
		}
		if versions[key] = version; version <= expired {
			versions[key] = 0
		}
	}
	return err
}

// findFirstPolicy returns the version through which no put of key can have expired, or 0 if no cut matches key.
func findFirstPolicy(cuts ledger.Cuts, key string) ledger.Version {
	cuts = slices.DeleteFunc(cuts.SelectOverlapping(key), func(cut ledger.Cut) bool { return len(cut.Prefix) > len(key) })
	if len(cuts) == 0 {
		return 0
	}
	return slices.MinFunc(cuts, func(left, right ledger.Cut) int { return cmp.Compare(left.Since, right.Since) }).Since
}
