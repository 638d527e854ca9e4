package client

import "hubbard.example/ledgerkv/internal/cluster"

// ArchiveStatus describes a node's use of its archive; docs/archive.md lists the fields.
type ArchiveStatus = cluster.ArchiveStatus
