package config

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"hubbard.example/ledgerkv/ledger"
)

const configTemplate = `# Node %[1]d of the ledgerkv cluster %[2]q. Keep this file in one directory with
# trust.json and the keys. Changes take effect when the node restarts.
format_version = %[3]d
node_id = %[1]d

# If true, both ports use plain HTTP without authentication. The ledger is still signed.
insecure = %[4]t

# The label of this node's site. Without labels, the round trips show which nodes share a site.
%[9]s

# The leadership moves to the current voter with the highest priority, from 0 to 255.
# leader_priority = 0

# A size is a byte count or a string with a unit. The defaults are shown.

# Memory of the node. "auto" is 2 GiB, and grows with a large store up to three
# quarters of the machine's memory. Whatever exceeds 2 GiB is cache for the store.
# memory_budget = %[5]q

# Write-ahead log kept so that a lagging node can catch up from it.
# wal_retention = %[6]q

# Minutes of that log that are kept beyond wal_retention, while the disk has space.
# If wal_retention is below its default, the default here is 0.
# wal_retention_minutes = %[10]d

# Stored data that the background integrity check reads each second.
# scrub_per_second = %[7]q

# Deletes after which their tombstones move from the store to the deletion index.
# tombstone_limit = %[8]d

# The addresses at which nodes and clients reach the members that this node was
# created with. Keep the IDs: "ledgerkv member" changes the members, and the node
# follows. Add a table for a later member only to change its addresses.
# trust.json fixes the chunk size and the snapshot interval.
`

const memberTemplate = `
[members.%d]
peer_address = %q
client_address = %q
`

// Template holds the values of a new config.toml.
type Template struct {
	NodeID      ledger.NodeID
	ClusterName string
	Insecure    bool
	Members     []Member
	// ArchiveSection comes from ArchiveOptions.FormatSection or CopyArchiveSection.
	ArchiveSection string
}

// Format returns the content of the file.
func (t Template) Format() []byte {
	// The key stays a comment unless it is needed, since release 0.2.0 refuses it.
	siteLine := `# site = "quay"`
	for _, member := range t.Members {
		if member.ID == t.NodeID && member.Site != "" {
			siteLine = fmt.Sprintf("site = %q", member.Site)
		}
	}
	content := fmt.Appendf(nil, configTemplate, t.NodeID, t.ClusterName, formatVersion, t.Insecure,
		automaticMemoryBudget, humanize.IBytes(defaultWALRetentionBytes), humanize.IBytes(defaultScrubBytesPerSecond), defaultTombstoneLimit, siteLine, defaultWALRetentionMinutes)
	for _, member := range t.Members {
		content = fmt.Appendf(content, memberTemplate, member.ID, member.PeerAddress, member.ClientAddress)
	}
	return append(content, t.ArchiveSection...)
}
