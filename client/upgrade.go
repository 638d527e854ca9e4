package client

import (
	"context"
	"net/http"

	"hubbard.example/ledgerkv/ledger"
)

// FinalizeUpgrade raises the cluster version to target, after which no node can go
// back to a binary that lacks it. It is refused unless every member is up and
// supports target. The call may be repeated.
func (c *Client) FinalizeUpgrade(ctx context.Context, target ledger.ClusterVersion) (MemberList, error) {
	return c.changeMembers(ctx, request{method: http.MethodPut, target: "/v1/cluster-version"}, map[string]any{"cluster_version": target})
}
