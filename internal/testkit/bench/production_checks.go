package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/ledger"
)

// stateCheck compares an answer with the state at version.
type stateCheck struct {
	version ledger.Version
	check   func(state *model) error
}

func newObservationCheck(readAt ledger.Version, observations []observation) stateCheck {
	return stateCheck{readAt, func(state *model) error {
		for _, actual := range observations {
			var expected revision
			if int(actual.key) < len(state.revisions) && !state.revisions[actual.key].isDelete {
				expected = state.revisions[actual.key]
			}
			if err := state.checkObservation(actual, expected); err != nil {
				return err
			}
		}
		return nil
	}}
}

// checkRun stops the cluster, and sets the terms and the checks of result.
func (p *production) checkRun(ctx context.Context, result *Result) error {
	resolveContext, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := runTerminals(resolveContext, p.load.terminals, newUnmeasuredPhase(), (*terminal).resolveUnknownOutcomes); err != nil {
		return err
	}
	result.TermCount, result.TermIncrease = p.load.countTerms()
	// The final state must not change while it is read.
	if err := p.setEventRetention(ctx, 0); err != nil {
		return err
	}
	finalDigest, err := p.readFinalDigest(ctx)
	if err != nil {
		return err
	}
	p.result.LiveKeyCount = finalDigest.keyCount
	follower, err := newLedgerFollower(p.cluster)
	if err != nil {
		return err
	}
	if err := follower.readArchiveStatuses(ctx); err != nil {
		return err
	}
	committed, err := stopConvergedCluster(ctx, p.cluster)
	if err != nil {
		return err
	}

	group, ctx := errgroup.WithContext(ctx)
	records := newRecordSource(ctx, p.cluster)
	group.Go(func() error {
		return replayLedger(ctx, p.load.history, records, append(p.scanChecks, newDigestCheck("the final state", committed, "", finalDigest)))
	})
	group.Go(func() error { return p.observers.checkAnswers(records) })
	// A pruned chunk is compared through each node's attestation, and the others byte by byte.
	group.Go(func() error { return follower.compareNewChunks(ctx) })
	if len(p.cluster.Nodes) > 1 {
		group.Go(func() error { return follower.compareLedgers(ctx, slices.Min(follower.prunedVersions)+1, committed) })
	}
	group.Go(func() error {
		if _, err := p.cluster.GetLedger(p.cluster.Nodes[0]).Verify(ctx, audit.VerifyOptions{Genesis: p.genesis}); err != nil {
			return fmt.Errorf("%w: verify the ledger: %w", ErrCheckFailed, err)
		}
		return nil
	})
	result.Checks = []string{"answers", "final state", "ledger records", "equal replicas", "audit"}
	addName := func(isChecked bool, name string) {
		if isChecked {
			result.Checks = append(result.Checks, name)
		}
	}
	addName(p.load.history.hasPrincipals, "principals")
	addName(p.local.WatcherCount > 0, "watch events")
	addName(p.local.HistoryRate > 0, "history pages")
	addName(p.result.Receipts != nil, "receipts")
	if scan := p.result.Scan; scan != nil {
		addName(scan.IsAtOneVersion, "scans at one version")
		addName(!scan.IsAtOneVersion, "scan pages")
	}
	return group.Wait()
}

// replayLedger matches every record with its outcome, and runs each check, and
// that of each of the terminals' reads, at its version. It consumes recorded.
func replayLedger(ctx context.Context, recorded *history, readRecords RecordSource, checks []stateCheck) error {
	for _, source := range recorded.sessions {
		for index, read := range source.observations {
			checks = append(checks, newObservationCheck(read.readAt, source.observations[index:index+1]))
		}
		source.observations = nil
	}
	slices.SortFunc(checks, func(a, b stateCheck) int { return cmp.Compare(a.version, b.version) })
	stream := newRecordStream(recorded, 0)
	stream.outcomeTimeout = 0
	err := readRecords(func(record *ledger.Record) error {
		err := stream.addRecord(ctx, record)
		for ; err == nil && len(checks) > 0 && checks[0].version == record.ID.Version; checks = checks[1:] {
			err = checks[0].check(&stream.state)
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(checks) > 0 {
		return newCheckError("a read was answered at version %d, which is not in the ledger", checks[0].version)
	}
	return stream.checkComplete()
}
