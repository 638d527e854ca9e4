package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"hubbard.example/ledgerkv/internal/cluster"
	"hubbard.example/ledgerkv/internal/consensus"
	"hubbard.example/ledgerkv/internal/replica"
)

const (
	divergedFileName    = "diverged"
	forceRejoinFileName = "force-rejoin"
	watchInterval       = 500 * time.Millisecond
)

// superviseReplica keeps a replica open until ctx ends, or until an error that
// only a new process or an operator can mend.
func (n *Node) superviseReplica(ctx context.Context) error {
	divergedPath := filepath.Join(n.options.DataDirectory, divergedFileName)
	for ctx.Err() == nil {
		if reason, err := os.ReadFile(divergedPath); err == nil {
			n.logger.Error("not serving", "reason", string(reason))
			n.setOutage("%s. Keep the data directory as evidence, and restart this node with an empty one", reason)
			<-ctx.Done()
			break
		}
		err := n.runReplica(ctx)
		switch {
		case err == nil:
		case errors.Is(err, replica.ErrDiverged):
			if writeErr := writeFileDurably(divergedPath, []byte(err.Error())); writeErr != nil {
				return errors.Join(err, writeErr)
			}
		case errors.Is(err, consensus.ErrSuperseded):
			n.logger.Warn("rejoining", "cause", err)
		default:
			return err
		}
	}
	return nil
}

// watchReplica passes on what happens outside the loop: damage that the store
// finds in the background, and the operator's override.
func (n *Node) watchReplica(ctx context.Context, current *instance) {
	ticker := time.NewTicker(watchInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if err := current.replica.GetStore().GetDamage(); err != nil {
			current.stopWithError(err)
		}
		if os.Remove(filepath.Join(n.options.DataDirectory, forceRejoinFileName)) == nil && current.getStatus().Role == cluster.RoleRecovering {
			current.postAction(current.replica.ForceRejoin)
		}
	}
}

// ForceRejoin makes the node that runs on dataDirectory stop waiting for its
// peers. The request is withdrawn unless that node takes it before ctx ends, so
// it never affects a later start.
func ForceRejoin(ctx context.Context, dataDirectory string) error {
	path := filepath.Join(dataDirectory, forceRejoinFileName)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	for ctx.Err() == nil {
		time.Sleep(watchInterval / 10)
		if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
			return nil
		}
	}
	return errors.Join(fmt.Errorf("no running node took the request in %s", dataDirectory), os.Remove(path))
}
