package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/storage/transfer"
)

// followTimeout bounds the call with which a client moves to the successor of its ledger.
const followTimeout = 10 * time.Second

// findSuccessorID returns the successor of the source's ledger, if any of its nodes knows one. Those nodes still serve backups.
func findSuccessorID(ctx context.Context, source *transfer.Cluster) (successorID string) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for range source.Endpoints {
		node := source.CloneSource()
		source.RotateEndpoints()
		requests.Go(func() {
			var status struct {
				Successor struct {
					ID string `json:"successor_id"`
				} `json:"successor"`
			}
			if content, err := node.ReadPage(ctx, "/v1/status"); err == nil && json.Unmarshal(content, &status) == nil && status.Successor.ID != "" {
				mutex.Lock()
				defer mutex.Unlock()
				successorID = status.Successor.ID
			}
		})
	}
	requests.Wait()
	return successorID
}

// followSuccessor moves c.source to the successor of its ledger, if there is one and the client has the means to follow.
func (c *copier) followSuccessor(ctx context.Context, connection *client.Client) {
	if findSuccessorID(ctx, c.source) == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, followTimeout)
	defer cancel()
	_, _ = connection.GetCheckpoint(ctx) // checkSuperseded reports a client that has not followed.
	c.source.HTTPClient.CloseIdleConnections()
	c.source = newClusterSource(c.options)
}

// checkSuperseded fails if later writes go to another ledger than the copied one.
func (c *copier) checkSuperseded(ctx context.Context) error {
	if successorID := findSuccessorID(ctx, c.source); successorID != "" {
		return fmt.Errorf("the location holds ledger %s through version %d, but that has the successor %.64q, whose writes this backup lacks; "+
			"give the job the successor's endpoints and ledger ID", c.plan.Genesis.LedgerID, c.result.SignedVersion, successorID)
	}
	return nil
}
