package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

// runChecks checks the history and the files of the stopped cluster. checkLoadRecords is nil if the load failed.
func (r *run) runChecks(ctx context.Context, committed ledger.Version, checkLoadRecords bench.LedgerCheck) {
	replicaErr := make(chan error, 1)
	go func() { replicaErr <- bench.CheckReplicaFiles(ctx, r.cluster, committed) }()

	// The leader's ledger is the longest even if the nodes did not converge.
	source := r.cluster.GetLedger(r.cluster.GetNode(max(r.injector.leaderID, 1)))
	index, loadErr, err := readLedger(source, checkLoadRecords)
	if err != nil {
		r.result.addCheck("ledger records", errors.Join(err, <-replicaErr), "")
		return
	}
	h := newHistoryChecker(r.history, index)
	counts := h.countOperations()
	r.result.addCheck("linearizability", h.checkLinearizability(ctx, r.options.Cluster.Directory, partitionTimeout),
		fmt.Sprintf("Porcupine; %d unknown writes took effect", counts.unknownCommitted))
	r.result.addCheck("P1 acknowledged writes survive", errors.Join(h.checkAcknowledgedWrites(), loadErr),
		fmt.Sprintf("%d writes and every handoff, once each", counts.acknowledged))
	r.result.addCheck("P2 refused writes in no read", h.checkRefusedWrites(), fmt.Sprintf("%d writes that did not commit", counts.uncommitted))
	var archivedDirectories []string
	if archived := r.cluster.Archive; archived != nil {
		// The directory is absent if no chunk was sealed.
		archivedDirectories, _ = filepath.Glob(filepath.Join(archived.Location.Directory, "*", "ledger"))
	}
	r.addFileCheck(ctx, h, "P2 refused writes in no chunk", (*localcluster.Node).GetLedgerDirectory, archivedDirectories...)
	r.addFileCheck(ctx, h, "P2 refused writes in no snapshot", (*localcluster.Node).GetSnapshotDirectory)
	r.result.addCheck("P3 equal chunks and manifests", <-replicaErr, fmt.Sprintf("%d versions; every replica passes audit", index.lastVersion))
	r.result.addCheck("P3 equal state at each version", h.checkReadStates(), fmt.Sprintf("%d reads", counts.reads))
	r.result.addCheck("P4 reads never go backwards", h.checkMonotonicReads(), fmt.Sprintf("%d clients", len(r.workers)))
	r.result.addCheck("P4 no commit without a majority", h.checkOutages(), fmt.Sprintf("%d outages", len(h.Outages)))
	r.result.addCheck("final statuses never change", h.checkStatuses(),
		fmt.Sprintf("%d answers; %d provisional IDs became invalid", len(h.Statuses), counts.invalidIDs))
	r.result.addCheck("stream order", h.checkStreamOrder(), fmt.Sprintf("%d writes", counts.streamed))
	r.result.addCheck("errors and repeated requests", h.checkResponses(), fmt.Sprintf("%d repeated", counts.repeated))
	r.addPrincipalChecks(source)
	r.addArchiveChecks(ctx, h, source)
}

func (r *run) addFileCheck(ctx context.Context, h *historyChecker, name string, getDirectory func(*localcluster.Node) string, directories ...string) {
	for _, node := range r.cluster.Nodes {
		directories = append(directories, getDirectory(node))
	}
	valueCount, err := h.checkFileValues(ctx, directories)
	detail := fmt.Sprintf("%d committed values found", valueCount)
	if valueCount == 0 {
		detail = "nothing to check, because no such file holds a value; lower --snapshot-interval or run longer"
	}
	r.result.addCheck(name, err, detail)
}

// readLedger indexes the workers' records and passes the others to checkLoadRecords, whose result is loadErr.
func readLedger(source audit.Source, checkLoadRecords bench.LedgerCheck) (index *ledgerIndex, loadErr, err error) {
	readRecords := func(visitLoadRecord func(*ledger.Record) error) error {
		index = &ledgerIndex{}
		var visitErr error
		err = source.ReadUnverifiedRecords(context.Background(), audit.Range{}, func(record *ledger.Record) error {
			isOfDeleteCycle := len(record.Writes) > 0 && bytes.HasPrefix(record.Writes[0].Key, []byte(deletedKeyPrefix))
			if !index.addRecord(record) && !isOfDeleteCycle && !bytes.HasPrefix(record.Principal, []byte(guestPrefix)) && visitErr == nil {
				visitErr = visitLoadRecord(record)
			}
			return nil
		})
		return errors.Join(err, visitErr)
	}
	if checkLoadRecords != nil {
		loadErr = checkLoadRecords(readRecords)
	} else {
		loadErr = errors.Join(errors.New("handoffs were not checked, because the load failed"), readRecords(func(*ledger.Record) error { return nil }))
	}
	return index, loadErr, err
}

// operationCounts shows how much each check had to examine.
type operationCounts struct {
	acknowledged, unknownCommitted, uncommitted, reads, invalidIDs, streamed, repeated int
}

func (h *historyChecker) countOperations() (counts operationCounts) {
	for _, next := range h.Operations {
		_, isInLedger := h.ledgerIDs[next.Number]
		switch {
		case next.Outcome == outcomeSuccess && next.isWrite():
			counts.acknowledged++
		case next.Outcome == outcomeSuccess:
			counts.reads++
		case isInLedger:
			counts.unknownCommitted++
		case next.isWrite():
			counts.uncommitted++
		}
		if !next.AcceptedID.IsZero() && !h.ledger.containsID(next.AcceptedID) {
			counts.invalidIDs++
		}
		if next.Stream != 0 && isInLedger {
			counts.streamed++
		}
		if next.RepeatedAnswer.isFinal() {
			counts.repeated++
		}
	}
	return counts
}
