package promotion

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

// CreateOptions configures Create.
type CreateOptions struct {
	provision.StandbyOptions
	// Client reaches the cluster as an admin of every key.
	Client client.Options
	// KeyPath names the succession key. If the cluster has none, it takes this one, which is generated unless the file exists.
	KeyPath string
	// AreOtherStandbysStopped is the operator's word that no standby which has registered one of the members' addresses runs again.
	AreOtherStandbysStopped bool
}

// Created describes a new standby.
type Created struct {
	SuccessorID string `json:"successor_id"`
	// BaseVersion is that of the archived snapshot from which the nodes start, or 0.
	BaseVersion ledger.Version `json:"base_version"`
	// HasNewKey is set if the cluster had no succession key before.
	HasNewKey bool `json:"new_succession_key"`
	// IsOldest is set if the cluster has no other standby that would be promoted after its loss.
	IsOldest bool `json:"oldest"`
}

// Create writes the directories of a standby, and registers it with its cluster. The nodes copy the data when they start.
func Create(ctx context.Context, options CreateOptions) (_ *Created, err error) {
	followed, err := config.LoadGenesis(options.ClusterDirectory)
	if err != nil {
		return nil, err
	}
	options.Client.LedgerID = followed.LedgerID
	connection, err := client.New(options.Client)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	target := NewCluster(options.Client, followed.LedgerID)
	defer target.Close()
	state, err := target.GetState(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the succession settings: %w", err)
	}
	// The addresses identify a standby, so two that share one could both be the oldest.
	for _, member := range options.Members {
		if slices.Contains(state.StandbyAddresses, member.ClientAddress) && !options.AreOtherStandbysStopped {
			return nil, fmt.Errorf("client address %s is registered for another standby; run `ledgerkv standby remove` on that one, "+
				"or give --other-standbys-stopped if it is stopped for good and has no directory, as after an interrupted init", member.ClientAddress)
		}
	}
	current, err := connection.ListMembers(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the cluster's members: %w", err)
	}
	options.ClusterMembers = current.Members
	settings := config.Standby{Endpoints: target.endpoints, PublicKey: state.PublicKey, Followed: followed}
	if !options.OmitsArchive {
		if settings.BaseVersion, err = findBaseVersion(ctx, connection); err != nil {
			return nil, err
		}
	}
	if settings.BaseVersion == 0 && (followed.GetFirstAvailableVersion() > ledger.GenesisID.Version || followed.GetCopiedParent() != nil) {
		return nil, errors.New("a restore left this ledger without its first records, so its standby needs an archive with a snapshot")
	}
	var credential client.Credential
	if !provision.IsInsecureCluster(options.ClusterDirectory) {
		settings.Token, credential = client.GenerateToken()
	}
	created := &Created{BaseVersion: settings.BaseVersion, HasNewKey: state.PublicKey == ""}
	isRegistering := false
	err = provision.WriteStandby(options.StandbyOptions, &settings, func() error {
		isRegistering = true
		change := succession.SettingsChange{StandbyLedgerID: settings.Successor.LedgerID}
		if created.HasNewKey {
			key, err := provision.LoadOrCreateSuccessionKey(options.KeyPath)
			if err != nil {
				return err
			}
			change.PublicKey = succession.GetPublicKey(key)
		}
		for _, member := range options.Members {
			change.AddedAddresses = append(change.AddedAddresses, member.ClientAddress)
		}
		if state, err = target.ChangeSettings(ctx, change); err != nil {
			return fmt.Errorf("register the standby: %w", err)
		}
		settings.PublicKey, created.IsOldest = state.PublicKey, state.IsOldestStandby(change.AddedAddresses)
		if settings.SettingsVersion = state.SettingsVersion; settings.Token == "" {
			return nil
		}
		grants := []client.Grant{{Rights: []client.Right{client.RightAudit}}}
		_, err := connection.PutPrincipal(ctx, client.Principal{Name: getPrincipalName(settings.Successor), Grants: grants, Credentials: []client.Credential{credential}})
		return err
	})
	if _, keyErr := os.Stat(options.KeyPath); err != nil && isRegistering && created.HasNewKey && keyErr == nil {
		return nil, fmt.Errorf("%w; keep %s, since the cluster may have taken that key", err, options.KeyPath)
	} else if err != nil {
		return nil, err
	}
	created.SuccessorID = settings.Successor.LedgerID
	return created, nil
}

// findBaseVersion returns the newest archived snapshot that any node knows, or 0.
func findBaseVersion(ctx context.Context, connection *client.Client) (version ledger.Version, failures error) {
	hasAnswer := false
	for _, endpoint := range connection.GetEndpoints() {
		statusContext, cancel := context.WithTimeout(ctx, queryTimeout)
		status, err := connection.GetNodeStatus(statusContext, endpoint)
		cancel()
		if failures, hasAnswer = errors.Join(failures, err), hasAnswer || err == nil; err == nil && status.Archive != nil {
			version = max(version, status.Archive.SnapshotVersion)
		}
	}
	if hasAnswer {
		return version, nil
	}
	return 0, failures
}

// Remove makes the cluster forget a standby that is gone for good. It lifts that standby's fence, and revokes its principal.
// The caller must have the operator's word for that: a standby that is only cut off does not learn of its removal, and can still be promoted.
func (s *Standby) Remove(ctx context.Context, options client.Options) error {
	if recorded, _ := s.readDecisionFile(); recorded != nil && recorded.IsDecided || s.hasTrustFile() { // A damaged file proves no promotion.
		return fmt.Errorf("this standby was promoted to ledger %s, so the cluster must never serve again; if its nodes are lost, use `ledgerkv restore` or `recover`", s.settings.Successor.LedgerID)
	}
	var reusedAddresses []string
	for _, result := range s.ListStatuses(ctx) {
		if result.Err == nil {
			return fmt.Errorf("node %d still runs, as a %s; stop every node of the standby first", result.ID, result.Value.Role)
		} else if other, isOther := errors.AsType[*otherNodeError](result.Err); isOther && other.followedID == s.GetFollowedLedgerID() && other.ledgerID != s.settings.Successor.LedgerID {
			reusedAddresses = append(reusedAddresses, result.ClientAddress)
		}
	}
	target := NewCluster(options, s.GetFollowedLedgerID())
	defer target.Close()
	if err := target.liftFence(ctx, succession.FenceChange{SuccessorID: s.settings.Successor.LedgerID, IsStandbyStopped: true}); err != nil {
		return err
	}
	if _, err := target.changeSettings(ctx, func(base succession.Settings) succession.SettingsChange {
		// Release 0.3.0 registers an address without its standby, so only a running node can show that another has taken it over.
		return succession.SettingsChange{RemovedAddresses: slices.DeleteFunc(base.SelectStandbyAddresses(s.settings.Successor.LedgerID, s.listAddresses()), func(address string) bool {
			return base.StandbyLedgers[address] == "" && slices.Contains(reusedAddresses, address)
		})}
	}); err != nil || s.scheme == "http://" {
		return err
	}
	connection, err := client.New(options)
	if err != nil {
		return err
	}
	defer connection.Close()
	_, err = connection.RevokePrincipal(ctx, getPrincipalName(s.settings.Successor))
	return err
}
