package node

import (
	"fmt"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/ledger"
)

// listFileAlarms describes the files that the node lacks or cannot use, other than its local chunks.
func (n *Node) listFileAlarms() (alarms []string) {
	if n.health.GetState().HasSnapshotDamage {
		alarms = append(alarms, "a damaged snapshot file waits for its repair")
	}
	alarms = append(alarms, n.listIdentityAlarms()...)
	if current := n.replicas.Load(); current != nil && n.archive == nil {
		chunks := current.Replica.GetChunks()
		if first := chunks.GetFirstLocalVersion(); !chunks.IsIncomplete() && first > n.config.Genesis.GetFirstAvailableVersion() {
			alarms = append(alarms, fmt.Sprintf("it has pruned the versions before %d, and its configuration has no [archive] section to read them from", first))
		}
	}
	if current := n.replicas.Load(); current != nil {
		alarms = append(alarms, current.ListStallAlarms(instance.StageStallTimeout)...)
	}
	return alarms
}

func (n *Node) listIdentityAlarms() []string {
	if identity := n.security.Identity; identity != nil && identity.GetState().IsStale {
		return []string{"its TLS files are invalid, so it uses the previous ones and cannot restart"}
	}
	return nil
}

// getLastDeferredVersion returns 0 while no replica is open.
func (n *Node) getLastDeferredVersion() ledger.Version {
	if current := n.replicas.Load(); current != nil {
		return current.Replica.GetChunks().GetLastDeferredVersion()
	}
	return 0
}

func (n *Node) listLedgerAlarms() (alarms []string) {
	if version := n.getLastDeferredVersion(); version != 0 {
		alarms = append(alarms, fmt.Sprintf("%s through version %d from its peers", cluster.IncompleteLedgerAlarm, version))
	}
	alarms = append(alarms, n.copies.ListAlarms()...)
	if damaged := n.health.ListDamagedChunks(); len(damaged) > 0 {
		alarms = append(alarms, fmt.Sprintf("%d missing or damaged parts of its ledger wait for a peer's copy; the first is %s", len(damaged), damaged[0].FileName))
	}
	return alarms
}
