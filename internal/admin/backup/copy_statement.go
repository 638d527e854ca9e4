package backup

import (
	"context"
	"encoding/json"
	"fmt"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

// needsStatement is false while a majority may run release 0.1.0, which signs no
// snapshot, provided that a restore can replay the copied records instead.
func (c *copier) needsStatement() bool {
	return c.plan.ClusterVersion >= ledger.ClusterVersion2 || c.options.SkipHistory || c.plan.Genesis.Parent != nil
}

// copySignedSnapshot copies the files of the plan's snapshot while the voters hash its state.
func (c *copier) copySignedSnapshot(ctx context.Context) error {
	source := c.source.cloneSource()
	described := archive.Snapshot{Manifest: c.plan.Snapshot.Manifest, NodeID: c.plan.Snapshot.NodeID}
	var statementErr error
	err := c.plan.Snapshot.CopyWhileSigning(ctx, c.copySnapshot, func(ctx context.Context) (statement string, _ error) {
		if statement, statementErr = source.requestStatement(ctx, described, c.verifier); !c.needsStatement() {
			return statement, nil
		}
		return statement, statementErr
	})
	if err == nil && statementErr != nil {
		c.options.Report(fmt.Sprintf("the snapshot has no signature, so a restore will replay every record; a majority must run this release to sign: %v", statementErr))
	} else if statementErr != nil {
		return c.explainMissingStatement(err)
	}
	return err
}

func (c *copier) explainMissingStatement(err error) error {
	if c.plan.ClusterVersion < ledger.ClusterVersion2 && c.needsStatement() {
		return fmt.Errorf("%w; a backup with --skip-history, or of a restored ledger, needs a majority that runs this release", err)
	}
	return err
}

// requestStatement returns the verified statement of described. Any node can continue another's request.
func (s *clusterSource) requestStatement(ctx context.Context, described archive.Snapshot, verifier *ledger.Verifier) (string, error) {
	target := fmt.Sprintf("/v1/backup/statements/%d.%d?timeout=%v", described.NodeID, described.Manifest.LogIndex, requestTimeout)
	for failureCount := 0; ; {
		var response archive.StatementResponse
		page, err := s.readPage(ctx, target)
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
		} else if failureCount++; failureCount >= max(len(s.endpoints), maxFileAttempts) {
			return "", err
		} else {
			s.selectNextNode()
		}
		if !timing.SleepContext(ctx, retryDelay) {
			return "", ctx.Err()
		}
	}
}
