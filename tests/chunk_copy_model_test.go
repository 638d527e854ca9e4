//go:build process

package tests

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	chunkCopyStepCount  = 12
	archivePollDuration = 1300 * time.Millisecond
)

// chunkCopyModel applies random steps to real processes, each as soon as every node is ready. The seed fixes the steps, but not the timing.
//
// Its fault model: one disk is lost at a time, and the archive loses only chunks that two nodes have and do not prune.
type chunkCopyModel struct {
	*copyCluster
	random        *rand.Rand
	settings      map[ledger.NodeID]archiveSetting
	mayHavePruned bool
}

func TestChunkCopyModel(t *testing.T) {
	t.Parallel()
	for seed := *firstModelSeed; seed < *firstModelSeed+*modelSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			setting := []archiveSetting{withoutArchive, retainEverything}[seed%2]
			m := &chunkCopyModel{copyCluster: startCopyCluster(t, setting), random: rand.New(rand.NewPCG(seed, 0))}
			m.settings = map[ledger.NodeID]archiveSetting{1: setting, 2: setting, 3: setting}
			// The delay lets the next step meet a deferred copy.
			m.Network.GetAllLinks().SetDelay(3*time.Millisecond, 0)
			m.damageArchive()
			for range chunkCopyStepCount {
				m.runStep(m.Nodes[m.random.IntN(len(m.Nodes))])
			}
			// No copy from before the steps remains.
			for _, node := range m.Nodes {
				m.wipeNode(node)
			}
			m.requireEveryRecord()
		})
	}
}

func (m *chunkCopyModel) runStep(node *localcluster.Node) {
	// A node that has just started knows nothing of the archive, so it lets no peer rely on it.
	time.Sleep(time.Duration(m.random.IntN(2)) * archivePollDuration)
	switch choice := m.random.IntN(10); {
	case choice < 3:
		m.t.Logf("wipe node %d", node.ID)
		m.wipeNode(node)
	case choice < 4:
		m.t.Logf("replace node %d", node.ID)
		// The new node inherits the first [archive] section.
		var inherited archiveSetting
		for _, member := range slices.Backward(m.Nodes) {
			if m.settings[member.ID] != withoutArchive {
				inherited = m.settings[member.ID]
			}
		}
		m.settings[m.replaceNode(node).ID] = inherited
	case choice < 6:
		m.damageArchive()
	case choice < 9:
		m.changeSetting(node, []archiveSetting{withoutArchive, retainEverything, retainEverything, pruneEverything}[m.random.IntN(4)])
	default:
		m.t.Log("write")
		m.writeKeys(4 * storageSnapshotInterval)
	}
}

func (m *chunkCopyModel) changeSetting(node *localcluster.Node, setting archiveSetting) {
	if m.mayHavePruned = m.mayHavePruned || setting == pruneEverything; m.mayHavePruned && setting == withoutArchive {
		return // Pruned chunks need the section.
	}
	m.t.Logf("give node %d the local_retention %q", node.ID, setting)
	m.restartWithSetting(node, setting)
	m.settings[node.ID] = setting
}

func (m *chunkCopyModel) damageArchive() {
	kind, position, fraction := damageKinds[m.random.IntN(3)], m.random.Float64(), m.random.Float64()
	paths := slices.DeleteFunc(m.listArchivedChunks(), func(path string) bool {
		holderCount := 0
		for _, node := range m.Nodes {
			if m.settings[node.ID] != pruneEverything && hasChunkFile(node, path) {
				holderCount++
			}
		}
		return holderCount < 2
	})
	if len(paths) > 0 {
		path := paths[int(position*float64(len(paths)))]
		m.t.Logf("%s %s", kind, path)
		editDamagedObject(m.t, path, kind, fraction)
	}
}

// editDamagedObject works in place, because a node may upload a deleted object again at any time.
func editDamagedObject(t *testing.T, path string, kind damageKind, fraction float64) {
	if kind == damageDelete {
		removeFile(t, path)
		return
	}
	editFile(t, path, func(content []byte) []byte {
		offset := int(fraction * float64(len(content)))
		if kind == damageInvert && len(content) > 0 {
			content[offset]++
			return content
		}
		return content[:offset]
	})
}
