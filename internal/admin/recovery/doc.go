// Package recovery starts a new ledger from the data directories that survive the loss of a majority, and from
// the backups and archives that complete them. It modifies no source. The invariants of package restore apply.
package recovery
