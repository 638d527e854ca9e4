package memdisk

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// sectorBytes is the unit in which a power loss keeps or drops a write.
const sectorBytes = 512

// inode is a file or a directory, as the page cache and as the medium hold it.
type inode struct {
	number uint64

	// data and syncedData differ only in [dirtyStart, dirtyEnd).
	data, syncedData     []byte
	dirtyStart, dirtyEnd int

	// children is syncedChildren with unsyncedChanges applied. It is nil for a file.
	children, syncedChildren map[string]*inode
	unsyncedChanges          []entryChange
}

// entryChange atomically removes one directory entry, adds one, or both.
type entryChange struct {
	removedName string
	addedName   string
	added       *inode
}

func (c entryChange) applyTo(children map[string]*inode) {
	delete(children, c.removedName)
	if c.added != nil {
		children[c.addedName] = c.added
	}
}

func (n *inode) isDirectory() bool {
	return n.children != nil
}

func (n *inode) changeEntries(change entryChange) {
	change.applyTo(n.children)
	n.unsyncedChanges = append(n.unsyncedChanges, change)
}

func (n *inode) writeData(data []byte, offset int) {
	if n.dirtyEnd == 0 || offset < n.dirtyStart {
		n.dirtyStart = min(offset, len(n.data))
	}
	n.dirtyEnd = max(n.dirtyEnd, offset+len(data))
	n.data = copyAt(n.data, data, offset)
}

func (n *inode) syncContent() {
	for _, change := range n.unsyncedChanges {
		change.applyTo(n.syncedChildren)
	}
	n.syncedData = copyAt(n.syncedData, n.data[n.dirtyStart:n.dirtyEnd], n.dirtyStart)
	n.unsyncedChanges, n.dirtyStart, n.dirtyEnd = nil, 0, 0
}

// copyAt copies data to offset in target, which it extends with zeros if necessary.
func copyAt(target, data []byte, offset int) []byte {
	if missingBytes := offset + len(data) - len(target); missingBytes > 0 {
		target = append(target, make([]byte, missingBytes)...)
	}
	copy(target[offset:], data)
	return target
}

// Clone returns a copy with the same synced and unsynced state, which is what a
// process leaves when it is killed.
func (d *Disk) Clone() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &Disk{root: cloneInode(d.root, map[*inode]*inode{}), lastInodeNumber: d.lastInodeNumber}
}

func cloneInode(node *inode, clones map[*inode]*inode) *inode {
	if node == nil || clones[node] != nil {
		return clones[node]
	}
	clone := *node
	clones[node] = &clone
	clone.data, clone.syncedData = slices.Clone(node.data), slices.Clone(node.syncedData)
	clone.children, clone.syncedChildren = maps.Clone(node.children), maps.Clone(node.syncedChildren)
	for _, children := range []map[string]*inode{clone.children, clone.syncedChildren} {
		for name, child := range children {
			children[name] = cloneInode(child, clones)
		}
	}
	clone.unsyncedChanges = slices.Clone(node.unsyncedChanges)
	for index, change := range clone.unsyncedChanges {
		clone.unsyncedChanges[index].added = cloneInode(change.added, clones)
	}
	return &clone
}

// GetCrashImage returns what a power loss leaves: the synced state, each
// unsynced sector with survivalProbability, and a prefix of each directory's
// unsynced changes. Each inode has its own random stream, and a removal draws
// nothing, so files that Pebble deletes in the background do not affect the rest.
func (d *Disk) GetCrashImage(seed uint64, survivalProbability float64) *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	crash := powerLoss{seed: seed, survivalProbability: survivalProbability, files: map[*inode]*inode{}}
	return &Disk{root: crash.getImage(d.root), lastInodeNumber: d.lastInodeNumber}
}

type powerLoss struct {
	seed                uint64
	survivalProbability float64
	// files preserves hard links.
	files map[*inode]*inode
}

func (p *powerLoss) getImage(node *inode) *inode {
	if image := p.files[node]; image != nil {
		return image
	}
	random := rand.New(rand.NewPCG(p.seed, node.number))
	image := &inode{number: node.number}
	if !node.isDirectory() {
		p.files[node] = image
		image.data = slices.Clone(node.syncedData)
		for start := node.dirtyStart &^ (sectorBytes - 1); start < node.dirtyEnd; start += sectorBytes {
			if random.Float64() < p.survivalProbability {
				image.data = copyAt(image.data, node.data[start:min(start+sectorBytes, len(node.data))], start)
			}
		}
		image.syncedData = slices.Clone(image.data)
		return image
	}

	image.children = maps.Clone(node.syncedChildren)
	for _, change := range node.unsyncedChanges {
		if p.survivalProbability == 0 || change.added != nil && random.Float64() >= p.survivalProbability {
			break
		}
		change.applyTo(image.children)
	}
	for name, child := range image.children {
		image.children[name] = p.getImage(child)
	}
	image.syncedChildren = maps.Clone(image.children)
	return image
}
