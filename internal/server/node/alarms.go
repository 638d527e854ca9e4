package node

import "fmt"

// listFileAlarms describes the files that the node lacks or cannot use, other than its local chunks.
func (n *Node) listFileAlarms() (alarms []string) {
	if n.repairs.hasSnapshotDamage.Load() {
		alarms = append(alarms, "a damaged snapshot file waits for its repair")
	}
	if identity := n.security.identity; identity != nil && identity.GetState().IsStale {
		alarms = append(alarms, "its TLS files are invalid, so it uses the previous ones and cannot restart")
	}
	if current := n.instance.Load(); current != nil && n.archive == nil {
		chunks := current.replica.GetChunks()
		if first := chunks.GetFirstLocalVersion(); !chunks.IsIncomplete() && first > n.config.Genesis.GetFirstAvailableVersion() {
			alarms = append(alarms, fmt.Sprintf("it has pruned the versions before %d, and its configuration has no [archive] section to read them from", first))
		}
	}
	return append(alarms, n.listStallAlarms(stageStallTimeout)...)
}
