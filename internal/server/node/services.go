package node

import (
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/server/backupsource"
	"hubbard.example/ledgerkv/internal/server/copies"
	"hubbard.example/ledgerkv/internal/server/ledgerread"
	"hubbard.example/ledgerkv/internal/server/statereview"
	"hubbard.example/ledgerkv/internal/server/supervisor"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

// createSharedServices connects the services that a member and a standby node both have.
func (n *Node) createSharedServices() {
	n.hashes = &statereview.Service{
		Config: n.config, Logger: n.logger, Disk: n.disk, Peers: n.peers, Health: n.health, Scrubs: n.scrubs,
		RebuildBudget: n.admission.GetBudgets().Workers.NewBudget(pacing.MinRebuildBytesPerSecond),
	}
	n.ledger = ledgerread.NewService(ledgerread.Options{
		Config: n.config, Logger: n.logger, Disk: n.disk, Peers: n.peers, Replicas: n.replicas,
		Admission: n.admission, Security: n.security, Succession: n.succession,
	})
	n.backups = backupsource.NewService(backupsource.Options{
		Config: n.config, Logger: n.logger, Disk: n.disk, Peers: n.peers, Replicas: n.replicas,
		Succession: n.succession, CollectStatement: n.hashes.CollectStatement,
	})
}

// createMemberServices follows the creation of n.archive.
func (n *Node) createMemberServices() {
	n.peers.RequireMemberKeys(n.security.Identity, func() time.Time { return n.replicas.GetStatus().Clock.GetConfirmedTime(time.Now()) },
		func() []ledger.Handover { return n.replicas.GetStatus().Chain })
	n.copies = &copies.Service{Config: n.config, Logger: n.logger, Disk: n.disk, Peers: n.peers, Replicas: n.replicas}
	n.sourceRoute.Absence = catchup.NewAbsenceHandler(n.disk.FS, n.disk.GetPath(datadir.LedgerDirectoryName), n.config.Genesis)
	options := supervisor.Options{
		Config: n.config, Logger: n.logger, Disk: n.disk, Peers: n.peers, Replicas: n.replicas,
		Health: n.health, Scrubs: n.scrubs, Copies: n.copies, Identity: n.directory.Identity,
		RunReplica: n.runReplica, GetStoreOptions: n.getStoreOptions, GetReplicaOptions: n.getReplicaOptions,
		NewConfirmer: n.hashes.NewConfirmer, SavePrincipals: n.security.SavePrincipals,
	}
	if n.archive != nil {
		n.copies.Archiver, n.copies.DescribeReplica, n.copies.NewArchiveReader = n.archive.archiver, n.archive.describeReplica, n.archive.newReader
		options.Archive = closedArchive{n.archive.archiver, n}
	}
	n.supervisor = supervisor.New(options)
}
