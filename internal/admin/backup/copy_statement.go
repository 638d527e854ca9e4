package backup

import (
	"context"
	"encoding/json"
	"fmt"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// copySignedSnapshot copies the files of the plan's snapshot while the voters hash its state.
func (c *copier) copySignedSnapshot(ctx context.Context) error {
	source := c.source.CloneSource()
	described := archive.Snapshot{Manifest: c.plan.Snapshot.Manifest, NodeID: c.plan.Snapshot.NodeID}
	return c.plan.Snapshot.CopyWhileSigning(ctx, c.copySnapshot, func(ctx context.Context) (string, error) {
		return requestStatement(ctx, source, described, c.verifier)
	})
}

// requestStatement returns the verified statement of described. Any node can continue another's request.
func requestStatement(ctx context.Context, source *transfer.Cluster, described archive.Snapshot, verifier *ledger.Verifier) (string, error) {
	target := fmt.Sprintf("/v1/backup/statements/%d.%d?timeout=%v", described.NodeID, described.Manifest.LogIndex, transfer.RequestTimeout)
	for failureCount := 0; ; {
		var response archive.StatementResponse
		page, err := source.ReadPage(ctx, target)
		if err == nil {
			err = json.Unmarshal(page, &response)
		}
		if described.Statement = response.Statement; err == nil && described.Statement != "" {
			if _, err = described.OpenStatement(verifier); err == nil {
				return described.Statement, nil
			}
		}
		if err == nil {
			failureCount = 0
		} else if failureCount++; failureCount >= max(len(source.Endpoints), transfer.MaxPageAttempts) {
			return "", err
		} else {
			source.SelectNextNode()
		}
		if !timing.SleepContext(ctx, transfer.RetryDelay) {
			return "", ctx.Err()
		}
	}
}
