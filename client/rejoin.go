package client

import (
	"context"
	"net/http"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

const rejoinPath = "/v1/rejoin"

// RejoinPlan lists each voter's rejoin state and log position, and says whether ConfirmNoDiskRestored would be refused.
type RejoinPlan = cluster.RejoinPlan

// GetRejoinPlan needs no leader, and changes nothing.
func (c *Client) GetRejoinPlan(ctx context.Context) (RejoinPlan, error) {
	var plan RejoinPlan
	if failure := c.fetchJSON(ctx, request{target: rejoinPath, class: classBulk}, &plan); failure != nil {
		return RejoinPlan{}, failure
	}
	return plan, nil
}

// ConfirmNoDiskRestored lets a rebooted majority resume without the other members.
// If the data directory of a waiting node is an old copy, committed writes may be lost.
func (c *Client) ConfirmNoDiskRestored(ctx context.Context) (plan RejoinPlan, err error) {
	err = c.changeCluster(ctx, request{method: http.MethodPut, target: rejoinPath}, map[string]any{"no_disk_restored": true}, &plan)
	return plan, err
}
