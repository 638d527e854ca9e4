package client

import (
	"context"
	"strconv"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// NodeStatusWithRoot adds the Merkle root that the node computed from its own ledger.
type NodeStatusWithRoot struct {
	NodeStatus
	RootVersion ledger.Version `json:"root_version,omitempty"`
	// Root is hexadecimal, or empty if the node cannot compute it.
	Root string `json:"root,omitempty"`
}

// GetNodeStatusWithRoot is GetNodeStatus with the root at version. Version 0
// selects the node's committed version.
func (c *Client) GetNodeStatusWithRoot(ctx context.Context, endpointURL string, version ledger.Version) (status NodeStatusWithRoot, err error) {
	rootAt := "committed"
	if version != 0 {
		rootAt = strconv.FormatUint(uint64(version), 10)
	}
	err = c.fetchFromNode(ctx, endpointURL, statusPath+"?root_at="+rootAt, &status)
	return status, err
}

// fetchFromNode makes a single attempt, and leaves no connection open.
func (c *Client) fetchFromNode(ctx context.Context, endpointURL, path string, body any) error {
	target, err := parseEndpoint(endpointURL)
	if err == nil {
		err = target.setToken(c.options.Token)
	}
	if err != nil {
		return newError(ErrInvalidRequest, "%v", err)
	}
	a := attempt{endpoint: target, startTime: time.Now()}
	c.runAttempt(ctx, &a, &request{target: path})
	c.pool.closeConnections(target)
	if a.failure == nil {
		a.failure = decodeBody(a.body, body)
	}
	if a.failure != nil {
		return a.failure
	}
	return nil
}
