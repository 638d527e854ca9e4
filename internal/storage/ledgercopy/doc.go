// Package ledgercopy reads a ledger's records from several copies of its chunks, each of which may be damaged:
// the files of stopped nodes, and the objects of backups and archives. It distinguishes damage of a copy from
// an outage of its location. The caller authenticates the records.
package ledgercopy
