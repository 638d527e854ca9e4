package simulation

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/testkit/simulation/memdisk"
)

// databaseDirectory is where Pebble deletes files from a background goroutine.
const databaseDirectory = DataDirectory + "/" + datadir.StoreDirectoryName

// KillProcess ends the process, if any, as SIGKILL does: unsynced data and the
// sync marker survive, and peers see its connections close.
func (n *Node) KillProcess() {
	if n.process == nil {
		return
	}
	n.cluster.recordEvent("process kill", n)
	n.abandonProcess(n.disk.Clone(), n.volatileDisk.Clone())
	n.cluster.network.reportExit(n)
}

// CutPower ends the process, if any, drops unsynced data and the sync marker, and tells no peer.
func (n *Node) CutPower() {
	c := n.cluster
	c.recordEvent("power loss", n)
	n.bootCount++
	n.abandonProcess(n.disk.GetCrashImage(c.random.Uint64(), c.config.UnsyncedSurvivalProbability), memdisk.New())
}

func (n *Node) abandonProcess(disk, volatileDisk *memdisk.Disk) {
	n.disk, n.volatileDisk, n.crashPoint = disk, volatileDisk, nil
	if crashed := n.process; crashed != nil {
		n.cluster.crashed = append(n.cluster.crashed, crashed)
		crashed.endProcess()
	}
}

type crashPoint struct {
	pathPrefix     string
	remainingCount int
	crash          func()
}

// CrashAtOperation calls crash, which must end the process, instead of the
// node's operationNumber-th next write, sync or directory change (from 1) on a
// path that starts with pathPrefix. The operations of StartProcess count too.
//
//	node.CrashAtOperation(3, DataDirectory+"/wal", node.CutPower)
func (n *Node) CrashAtOperation(operationNumber int, pathPrefix string, crash func()) {
	n.crashPoint = &crashPoint{pathPrefix: pathPrefix, remainingCount: operationNumber, crash: crash}
}

// CancelCrash withdraws a CrashAtOperation that has not happened.
func (n *Node) CancelCrash() {
	n.crashPoint = nil
}

func (p *process) countOperation(operation, name string) {
	if operation == "remove" && strings.HasPrefix(name, databaseDirectory) {
		return
	}
	point := p.node.crashPoint
	if p.ended || !p.interruptible || point == nil || !strings.HasPrefix(name, point.pathPrefix) {
		return
	}
	if point.remainingCount--; point.remainingCount == 0 {
		p.cluster.recordEvent("crash before a "+operation, fmt.Sprintf("%v %s", p.node, name))
		point.crash()
	}
}

// GetDisk returns the node's disk. A crash, RestoreDisk and WipeDisk replace it.
func (n *Node) GetDisk() *memdisk.Disk {
	return n.disk
}

// SaveDisk returns what a snapshot of the node's block device would hold now.
func (n *Node) SaveDisk() *memdisk.Disk {
	saved := n.disk.GetCrashImage(n.cluster.random.Uint64(), n.cluster.config.UnsyncedSurvivalProbability)
	n.cluster.savedMinVersions[saved] = n.minVersion
	return saved
}

// RestoreDisk kills the process, if any, and installs a copy of saved. The
// sync marker exposes the old disk, unless CutPower removes it.
func (n *Node) RestoreDisk(saved *memdisk.Disk) {
	n.beginDiskLoss("old disk")
	n.disk, n.minVersion = saved.Clone(), n.cluster.savedMinVersions[saved]
}

// WipeDisk kills the process, if any, and installs an empty disk. The joined marker stays.
func (n *Node) WipeDisk() {
	n.beginDiskLoss("empty disk")
	n.disk, n.minVersion = memdisk.New(), 0
}

// CorruptWAL kills the process, if any, and inverts a byte near the start of a
// random written block of a WAL segment.
func (n *Node) CorruptWAL() {
	const blockBytes, headerBytes, maxOffset = 4096, 32, 256
	n.beginDiskLoss("corrupt WAL")
	n.wasWALCorrupted = true
	type block struct {
		path   string
		offset int
	}
	var blocks []block
	directory := path.Join(DataDirectory, datadir.WALDirectoryName)
	names, _ := n.disk.List(directory)
	for _, name := range names {
		content, _ := n.disk.ReadFile(path.Join(directory, name))
		for offset := 0; offset+blockBytes <= len(content); offset += blockBytes {
			if slices.Max(content[offset:offset+headerBytes]) != 0 {
				blocks = append(blocks, block{path.Join(directory, name), offset})
			}
		}
	}
	if random := n.cluster.random; len(blocks) > 0 {
		chosen := blocks[random.IntN(len(blocks))]
		n.cluster.check(n.disk.CorruptByte(chosen.path, chosen.offset+random.IntN(maxOffset)))
	}
}

func (n *Node) beginDiskLoss(name string) {
	n.KillProcess()
	n.cluster.recordEvent(name, n)
	n.lacksPromises, n.recoveryIndex = true, 0
}
