package simulation

import (
	"hubbard.example/ledgerkv/internal/consensus"
	"hubbard.example/ledgerkv/internal/replica"
	"hubbard.example/ledgerkv/internal/store"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// catchUp copies the committed state of a reachable peer, and opens the replica again.
func (p *process) catchUp(behind *consensus.BehindError) {
	c := p.cluster
	sources := c.selectNodes(func(peer *Node) bool {
		return peer.GetReplica() != nil && c.network.isReachable(peer, p.node) && peer.GetReplica().GetStore().GetDurableIndex() >= behind.RequiredIndex
	})
	if len(sources) == 0 {
		p.rounds.addAction(repairInterval, func() { p.catchUp(behind) })
		return
	}
	source := drawElement(c.random, sources...).disk.GetCrashImage(0, 0)
	for _, name := range []string{replica.LedgerDirectoryName, store.DatabaseDirectoryName, store.SnapshotsDirectoryName} {
		c.check(p.node.disk.RemoveAll(DataDirectory + "/" + name))
		_, err := vfs.Clone(source, p.node.disk, DataDirectory+"/"+name, DataDirectory+"/"+name, vfs.CloneSync)
		c.check(err)
	}
	directory, _ := p.node.disk.OpenDir(DataDirectory)
	c.check(directory.Sync())
	p.openReplica()
}
