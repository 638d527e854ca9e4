package instance

import (
	"context"
	"errors"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

// GetDeadline returns the deadline that the loop enforces. The context of every request has one.
func GetDeadline(ctx context.Context) time.Time {
	deadline, _ := ctx.Deadline()
	return deadline
}

// WaitForVersion blocks until the chunks hold version. The store receives each batch before them.
func (i *Instance) WaitForVersion(ctx context.Context, version ledger.Version) error {
	if i.Replica.GetChunks().GetConfirmedID().Version >= version {
		return nil
	}
	// The ledger does not pass this term, so only the version decides the read.
	term := i.Replica.GetGenesis().GetTermLimit(i.GetStatus().Committed.Term)
	return i.WaitUntilReadable(ctx, service.Consistency{Session: true, MinID: ledger.TransactionID{Term: term, Version: version}})
}

// WaitUntilCommitted blocks until the store holds id, or it is invalid or names no record of this ledger.
func (i *Instance) WaitUntilCommitted(ctx context.Context, id ledger.TransactionID) error {
	if genesis := i.Replica.GetGenesis(); genesis.IsAncestorID(id) {
		return fmt.Errorf("%w in this ledger: %s precedes the restore from ledger %s at %s, which holds the earlier records",
			cluster.ErrTransactionInvalid, id, genesis.GetCopiedParent().LedgerID, genesis.GetCopiedParent().TransactionID)
	}
	if err := i.WaitUntilReadable(ctx, service.Consistency{Session: true, MinID: id}); errors.Is(err, cluster.ErrTimeout) {
		return fmt.Errorf("%w: %s is not committed on this node", err, id)
	} else if err != nil {
		return err
	}
	status, err := i.ReadTransactionStatus(ctx, id)
	if err == nil && status != transaction.StatusCommitted {
		err = fmt.Errorf("%w: %s%s", cluster.ErrTransactionInvalid, id, describeDiscard(i.Replica.GetGenesis(), id))
	}
	return err
}

// ReadTransactionStatus returns what the store knows of id, without a wait for the leader.
func (i *Instance) ReadTransactionStatus(ctx context.Context, id ledger.TransactionID) (transaction.Status, error) {
	return QueryStore(ctx, i, func(committed *store.Store) (transaction.Status, error) { return committed.GetTransactionStatus(id) })
}

// describeDiscard names the last kept record, after which a watch can resume, if a restore can have discarded id.
func describeDiscard(genesis *ledger.Genesis, id ledger.TransactionID) string {
	for ; genesis.GetContinuedGenesis() != nil; genesis = genesis.GetContinuedGenesis() {
		if link := genesis.Parent; id.IsAfter(link.TransactionID) && id.Term < link.FirstTerm {
			return fmt.Sprintf("; a restore kept ledger %s only through %s", link.LedgerID, link.TransactionID)
		}
	}
	return ""
}

const (
	// checkpointTimeout covers the signing interval and an election. A node that waits longer is probably cut off.
	checkpointTimeout      = 3 * time.Second
	checkpointPollInterval = 20 * time.Millisecond
)

// WaitForCheckpoint blocks until a checkpoint covers version.
func (i *Instance) WaitForCheckpoint(ctx context.Context, version ledger.Version) error {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	for i.GetStatus().Checkpoint.Version < version {
		if ctx.Err() != nil {
			return fmt.Errorf("%w: version %d is committed, but no signed checkpoint covers it yet", cluster.ErrTimeout, version)
		}
		time.Sleep(checkpointPollInterval)
	}
	return nil
}

// finalCheckpointTimeout covers the signing interval. It delays a shutdown only if a majority is missing.
const finalCheckpointTimeout = time.Second

// WaitUntilTailIsSigned lets a cluster that stops sign its last transactions, which an audit would otherwise omit.
func (i *Instance) WaitUntilTailIsSigned() {
	ctx, cancel := context.WithTimeout(context.Background(), finalCheckpointTimeout)
	defer cancel()
	// A follower may not have applied the last acknowledged transaction yet.
	if !i.GetStatus().IsServing() || i.WaitUntilReadable(ctx, service.Consistency{}) != nil {
		return
	}
	var lastTransaction ledger.Version
	if i.ReadStore(func(committed *store.Store) error {
		lastTransaction = committed.GetPosition().LastTransaction
		return nil
	}) == nil {
		_ = i.WaitForCheckpoint(ctx, lastTransaction) // After a timeout, the next start signs them.
	}
}

// WaitForStatus blocks until GetStatus reflects every completed read. The loop
// publishes the status after the round that completes a read, and before the next.
func (i *Instance) WaitForStatus(ctx context.Context) error {
	return i.WaitUntilReadable(ctx, service.Consistency{Session: true, MinID: ledger.GenesisID})
}

// WaitUntilReadable blocks until the store satisfies consistency.
func (i *Instance) WaitUntilReadable(ctx context.Context, consistency service.Consistency) error {
	if client := admission.GetClient(ctx); consistency.Session && client.HoldsMemory() && consistency.MinID.Version > i.Replica.GetChunks().GetConfirmedID().Version {
		client.StartTransfer(admission.AwaitingVersion)
		defer client.FinishTransfer(admission.AwaitingVersion)
	}
	if i.Follower != nil {
		return i.waitForFollower(ctx, consistency)
	}
	wait := &loopWait{instance: i}
	wait.read = &replica.Read{Session: consistency.Session, MinID: consistency.MinID, Deadline: GetDeadline(ctx), OnComplete: wait.completeRead}
	return wait.waitForCompletion(ctx)
}
