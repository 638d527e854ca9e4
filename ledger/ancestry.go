package ledger

// A restored ledger continues the versions and the Merkle tree of its parent, so
// one sequence of records has one genesis per restore. The methods here select
// the genesis that applies to a version.

// GetContinuedGenesis returns the genesis of the ledger whose records precede this genesis record, or nil.
func (g *Genesis) GetContinuedGenesis() *Genesis {
	if g.Parent == nil {
		return nil
	}
	return g.Parent.Genesis
}

// GetID returns the ID of the genesis record.
func (g *Genesis) GetID() TransactionID {
	if g.GetContinuedGenesis() == nil {
		return GenesisID
	}
	return TransactionID{Term: g.Parent.FirstTerm, Version: g.Parent.TransactionID.Version + 1}
}

// GetGenesisAt returns g or the ancestor that wrote version.
func (g *Genesis) GetGenesisAt(version Version) *Genesis {
	for g.GetContinuedGenesis() != nil && version <= g.Parent.TransactionID.Version {
		g = g.Parent.Genesis
	}
	return g
}

// IsGenesisVersion reports whether a KindGenesis record takes version.
func (g *Genesis) IsGenesisVersion(version Version) bool {
	return g.GetGenesisAt(version).GetID().Version == version
}

// findNextGenesisVersion returns the version of the first genesis record after version, or 0.
func (g *Genesis) findNextGenesisVersion(version Version) (next Version) {
	for ; g.GetContinuedGenesis() != nil && version < g.GetID().Version; g = g.Parent.Genesis {
		next = g.GetID().Version
	}
	return next
}

// FindLink returns the Parent, of g or of an ancestor, that names ledgerID, or nil.
func (g *Genesis) FindLink(ledgerID string) *Parent {
	for ; g != nil && g.Parent != nil; g = g.Parent.Genesis {
		if g.Parent.LedgerID == ledgerID {
			return g.Parent
		}
	}
	return nil
}

// IsSnapshotVersion reports whether a KindSnapshot record takes version.
func (g *Genesis) IsSnapshotVersion(version Version) bool {
	return version > 0 && g.GetLastSnapshotVersion(version) == version
}

// GetLastSnapshotVersion returns the version of the last snapshot record through version, or 0.
// One follows the genesis record of each restore, so a restored ledger never needs a snapshot of its parent.
func (g *Genesis) GetLastSnapshotVersion(version Version) Version {
	g = g.GetGenesisAt(version)
	switch multiple, first := version-version%g.SnapshotInterval, g.GetID().Version; {
	case first == GenesisID.Version:
		return multiple
	case version == first:
		return g.GetLastSnapshotVersion(version - 1)
	default:
		return max(multiple, first+1)
	}
}

// CountSnapshots returns the number of snapshot records through version.
func (g *Genesis) CountSnapshots(version Version) uint64 {
	g = g.GetGenesisAt(version)
	switch first := g.GetID().Version; {
	case first == GenesisID.Version:
		return uint64(version / g.SnapshotInterval)
	case version == first:
		return g.CountSnapshots(first - 1)
	default:
		return g.CountSnapshots(first-1) + 1 + uint64(version/g.SnapshotInterval-(first+1)/g.SnapshotInterval)
	}
}

// GetFirstAvailableVersion returns 1, unless the restore that created the ledger lacked the earlier records.
func (g *Genesis) GetFirstAvailableVersion() Version {
	if g.Parent == nil {
		return GenesisID.Version
	}
	return max(g.Parent.FirstVersion, GenesisID.Version)
}

// GetFirstChunkHeader returns the header of the chunk that starts at GetFirstAvailableVersion. g must be valid.
func (g *Genesis) GetFirstChunkHeader() (header ChunkHeader) {
	if g.GetFirstAvailableVersion() > GenesisID.Version {
		header, _, _ = ParseChunkHeader(g.Parent.FirstChunkHeader)
	}
	return header
}

// GetCopiedParent returns the parent whose keys release 0.1.0 copied into the
// first records of this ledger or of its oldest ancestor, or nil.
func (g *Genesis) GetCopiedParent() *Parent {
	return g.GetGenesisAt(GenesisID.Version).Parent
}

// IsAncestorID reports whether only GetCopiedParent or its ancestors can have issued id.
func (g *Genesis) IsAncestorID(id TransactionID) bool {
	copied := g.GetCopiedParent()
	return copied != nil && id.Term > GenesisID.Term && id.Term < copied.FirstTerm
}
