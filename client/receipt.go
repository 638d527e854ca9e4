package client

import (
	"context"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// GetReceipt returns the receipt of a committed transaction. It waits for a
// signed checkpoint, which follows a commit within about a second. The client
// does not verify the receipt; its Verify method does.
func (c *Client) GetReceipt(ctx context.Context, id TransactionID) (*ledger.Receipt, error) {
	receipt := &ledger.Receipt{}
	if failure := c.fetchJSON(ctx, request{target: "/v1/transactions/" + id.String() + "/receipt", class: classBulk}, receipt); failure != nil {
		return nil, failure
	}
	if receipt.TransactionID != id {
		return nil, newError(ErrInvalidResponse, "response is the receipt of %s, expected %s", receipt.TransactionID, id)
	}
	c.AdvanceSessionToken(id)
	return receipt, nil
}

// GetConsistencyProof returns the cluster's newest checkpoint, and the proof
// that it extends the checkpoint of version from. Its Verify method checks it.
// With from 0 there are no hashes, and its Open method checks the signatures.
func (c *Client) GetConsistencyProof(ctx context.Context, from ledger.Version) (*ledger.ConsistencyProof, error) {
	proof := &ledger.ConsistencyProof{}
	if failure := c.fetchJSON(ctx, request{target: fmt.Sprint("/v1/checkpoint/consistency?from=", from), class: classBulk}, proof); failure != nil {
		return nil, failure
	}
	return proof, nil
}
