// Package datadir names the entries of a node's data directory, and reads and
// writes its identity file. The names are part of the stored format.
package datadir

// DefaultName is the data directory inside a node's directory, where dev, restore and recover put it.
const DefaultName = "data"

// The directories of the replica's state. Package trash adds its own.
const (
	LedgerDirectoryName    = "ledger"
	WALDirectoryName       = "wal"
	StoreDirectoryName     = "store"
	SnapshotsDirectoryName = "snapshots"
)

// FingerprintsDirectoryName holds a cache that the store can compute again from its tables.
const FingerprintsDirectoryName = "fingerprints"

// DamagedSuffix follows the name of a subdirectory of the data directory in that of the directory for its damaged originals.
const DamagedSuffix = ".damaged"

// DetachedSuffix follows LedgerDirectoryName in the name of the directory for chunks that precede the local ledger.
const DetachedSuffix = ".detached"

// GapMarkerSuffix follows LedgerDirectoryName in the name of the file that lets the ledger continue after a lost chunk.
const GapMarkerSuffix = ".gap"

// The directories of work in progress.
const (
	// CatchUpDirectoryName exists while a catch-up is incomplete.
	CatchUpDirectoryName = "catchup"
	// ArchiveStagingDirectoryName holds hard links to the snapshot files that wait for
	// their upload, which can take hours; a pin would retain every later delta too.
	ArchiveStagingDirectoryName = "archive.tmp"
	// BackupDirectoryName holds one directory of hard links per backup lease.
	BackupDirectoryName = "backup.tmp"
	// DeletionsDirectoryName holds the deletion index of a node without an archive.
	DeletionsDirectoryName = "deletions"
	// ScrubbedStateDirectoryName holds hard links to the tables of the state that the scrub is reading.
	ScrubbedStateDirectoryName = "scrub.tmp"
	// HashedStatesDirectoryName holds hard links to the files of each state that is being hashed for a comparison or an export.
	HashedStatesDirectoryName = "hashes.tmp"
	// PinsDirectoryName holds the leases of the peers that copy this node's snapshot files.
	PinsDirectoryName = "leases.tmp"
	// ScanStatesDirectoryName holds hard links to the files of the state at the start of each long scan.
	ScanStatesDirectoryName = "scan-states.tmp"
	// ScanDirectoryName holds the temporary files of scans with as_of.
	ScanDirectoryName = "scans.tmp"
)

// The files.
const (
	IdentityFileName = "identity.json"
	// LockFileName is locked by the node that runs on the directory.
	LockFileName = "lock"
	// DamageFileName keeps a damaged store from serving after a restart: some
	// damage shows only in a recomputed digest, hours into a scrub.
	DamageFileName = "store-damaged"
	// UnconfirmedFileName keeps a copied store from serving until the voters have confirmed it. It holds the source's node ID.
	UnconfirmedFileName = "store-unconfirmed"
	// DigestOffsetsFileName lists the differences between the rows and the state digest that a majority shares.
	DigestOffsetsFileName = "digest-offsets.json"
	// DivergedFileName keeps a replica that differs from the cluster from serving.
	DivergedFileName = "diverged"
	// ForceRejoinFileName is a request to force a rejoin. It is valid only while its
	// author holds a lock on the data directory. A file left by a killed command, or
	// restored from a backup, therefore never overrides the rejoin rules.
	ForceRejoinFileName = "force-rejoin"
	// ReserveFileName holds the space that pruning needs on a full disk.
	ReserveFileName = "reserve"
	// RejoinReserveFileName holds the space that answers to rejoining peers need.
	RejoinReserveFileName = "rejoin-reserve"
	// PrincipalsFileName authenticates status requests while no replica can be opened.
	PrincipalsFileName = "principals.json"
	// LastHostFileName names the machine and the sync marker with which the node last joined.
	LastHostFileName = "last-host.json"

	ArchiveProgressFileName  = "archive.json"
	BackupCompletionFileName = "backup.json"
	ScrubFileName            = "scrub.json"
	// DeletionsWaitFileName exists while the archive lacks a run of the deletion index.
	DeletionsWaitFileName = "deletions-wait.json"
)
