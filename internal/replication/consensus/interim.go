package consensus

// CancelResignation lets a node that has resigned campaign again.
func (n *Node) CancelResignation() {
	n.isResigning = false
}
