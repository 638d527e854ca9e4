package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const snapshotsDirectory = DataDirectory + "/" + datadir.SnapshotsDirectoryName

var everyKey = transaction.ScanRange{Limit: math.MaxInt32, MaxBytes: math.MaxInt32}

func (n *Node) listSnapshotFiles() snapshot.Contents {
	contents, err := snapshot.NewDirectory(n.disk, snapshotsDirectory).ListContents()
	n.check(err)
	return contents
}

// checkNewSnapshots checks each manifest when it appears, since retention removes it later.
func (p *process) checkNewSnapshots() {
	for _, version := range p.node.listSnapshotFiles().Manifests {
		if version > p.checkedSnapshot {
			p.checkedSnapshot = version
			p.node.check(p.node.checkManifest(version))
		}
	}
}

func (n *Node) checkManifest(version ledger.Version) error {
	c := n.cluster
	content, err := n.disk.ReadFile(snapshotsDirectory + "/" + snapshot.FormatManifestName(version))
	if err != nil {
		return err
	}
	if first, found := c.manifests[version]; found {
		if !bytes.Equal(content, first) {
			return fmt.Errorf("P3: manifest of version %d is %s, and on another replica %s", version, content, first)
		}
		return nil
	}
	c.manifests[version] = content
	c.Coverage["snapshot point"]++
	actual, err := snapshot.ParseManifest(content)
	if err != nil {
		return err
	}
	if version%c.Genesis.SnapshotInterval != 0 || version > c.Checker.GetLastID().Version {
		return fmt.Errorf("P3: manifest of version %d is at no committed snapshot point", version)
	}
	id, digest := c.Checker.GetStateDigest(version)
	expected := snapshot.Manifest{
		FormatVersion: snapshot.ManifestFormatVersion,
		LedgerID:      c.Genesis.LedgerID,
		TransactionID: id,
		LogIndex:      actual.LogIndex, // The ledger does not hold it.
		StateDigest:   digest.String(),
		KeyCount:      c.Checker.CountKeys(version),
		TreeRoot:      c.Checker.GetCheckpoint(version).Root.String(),
	}
	if actual != expected {
		return fmt.Errorf("P3: manifest is %+v, expected %+v", actual, expected)
	}
	return nil
}

// checkSnapshotPoints requires a manifest for every snapshot point, and restores
// a random snapshot of a random node. A catch-up's lease suspends retention, so
// a node may hold older files than the log requires of every node.
func (c *Cluster) checkSnapshotPoints() {
	oldestBaseIndex := c.Nodes[0].getOldestBaseIndex()
	for _, node := range c.Nodes {
		node.check(node.checkRetainedFiles(c.Nodes[0], oldestBaseIndex))
	}
	c.checkStateHashes()
	if oldestBaseIndex > cluster.GenesisPosition.Index {
		c.Coverage["removal of old snapshots"]++
	}
	for version := c.Genesis.SnapshotInterval; version <= c.Checker.GetLastID().Version; version += c.Genesis.SnapshotInterval {
		manifest, err := snapshot.ParseManifest(c.manifests[version])
		if err != nil {
			c.check(fmt.Errorf("P3: no replica wrote the snapshot of version %d: %w", version, err))
			return
		}
		for _, node := range c.Nodes {
			files := node.listSnapshotFiles()
			if isRetained := manifest.LogIndex >= oldestBaseIndex || len(files.Deltas) == 0 || manifest.LogIndex >= files.Deltas[0]; isRetained && !slices.Contains(files.Manifests, version) {
				node.check(fmt.Errorf("P3: it lacks the snapshot of version %d at log index %d, and has the deltas %v", version, manifest.LogIndex, files.Deltas))
			}
		}
	}
	chosen := drawElement(c.random, c.Nodes...)
	if versions := chosen.listSnapshotFiles().Manifests; len(versions) > 0 {
		chosen.check(chosen.checkRestoredSnapshot(drawElement(c.random, versions...)))
	}
}

// checkStateHashes requires equal hashes of the last flush point, whatever restarts and
// copies led each node there. A difference would make the voters condemn an intact store.
func (c *Cluster) checkStateHashes() {
	hashes := map[cluster.LogIndex][2]ledger.StateStatement{}
	for _, node := range c.Nodes {
		committed := node.GetReplica().GetStore()
		index := committed.GetDurableIndex()
		if index == cluster.GenesisPosition.Index {
			continue
		}
		delta, err := committed.HashRetainedDelta(index)
		if err = cmp.Or(err, committed.VerifyDigest(nil)); err == nil {
			actual := [2]ledger.StateStatement{committed.GetScrubbedState().Statement, delta}
			if hashes[index] = cmp.Or(hashes[index], actual); hashes[index] != actual {
				err = fmt.Errorf("P3: its state and delta at log index %d have %v, and another node's have %v", index, actual, hashes[index])
			}
		}
		node.check(err)
	}
}

// checkRetainedFiles requires the oldest base, and the same later bases and deltas as reference has.
func (n *Node) checkRetainedFiles(reference *Node, oldestBaseIndex cluster.LogIndex) error {
	if actual := n.getOldestBaseIndex(); actual != oldestBaseIndex {
		return fmt.Errorf("P3: it retains snapshots from log index %d, and %v from %d", actual, reference, oldestBaseIndex)
	}
	actual, expected := n.listSnapshotFiles(), reference.listSnapshotFiles()
	if oldestBaseIndex > cluster.GenesisPosition.Index && !slices.Contains(actual.Bases, oldestBaseIndex) {
		return fmt.Errorf("P3: it lacks the base of log index %d, and has the bases %v", oldestBaseIndex, actual.Bases)
	}
	selectLater := func(indexes []cluster.LogIndex) []cluster.LogIndex {
		start, _ := slices.BinarySearch(indexes, oldestBaseIndex+1)
		return indexes[start:]
	}
	if !slices.Equal(selectLater(actual.Bases), selectLater(expected.Bases)) || !slices.Equal(selectLater(actual.Deltas), selectLater(expected.Deltas)) {
		return fmt.Errorf("P3: after log index %d its snapshot files are %+v, and those of %v are %+v", oldestBaseIndex, actual, reference, expected)
	}
	return nil
}

func (n *Node) getOldestBaseIndex() cluster.LogIndex {
	pin := n.GetReplica().GetStore().PinSnapshots()
	defer pin.Release()
	listing, err := pin.ListFiles()
	n.check(err)
	return listing.OldestBaseIndex
}

func (n *Node) checkRestoredSnapshot(version ledger.Version) error {
	options := n.process.getStoreOptions()
	options.FS, options.DataDirectory, options.Logger = n.disk.Clone(), "/restored", slog.New(slog.DiscardHandler)
	restored, err := store.RestoreSnapshot(options, snapshotsDirectory, version)
	if err != nil {
		return fmt.Errorf("restore the snapshot of version %d: %w", version, err)
	}
	page, err := restored.ScanItems(everyKey)
	if err == nil && page.ReadAt.Version != version {
		err = fmt.Errorf("P3: snapshot of version %d holds the state at %v", version, page.ReadAt)
	}
	model := n.cluster.Checker
	return cmp.Or(err, model.CheckPage(page, model.ScanItems(everyKey, version), version), restored.Close())
}
