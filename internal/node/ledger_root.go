package node

import "hubbard.example/ledgerkv/ledger"

// GetLedgerRoot implements api.Backend.
func (n *Node) GetLedgerRoot(version ledger.Version) (root ledger.Hash, err error) {
	current, err := n.getInstance()
	if err != nil {
		return root, err
	}
	err = current.useReplica(func() (err error) {
		root, err = current.replica.GetChunks().GetRootHash(version)
		return err
	})
	return root, err
}
