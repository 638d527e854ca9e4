package host

import "github.com/cockroachdb/pebble/v2/vfs"

// TableCategory is for a large file that is written once, in order, and has no defined content until its Sync.
const TableCategory vfs.DiskWriteCategory = "table"
