// Package backup copies a running cluster to a bucket in the layout of package
// archive, and starts a new ledger from a backup, an archive, or the data
// directories that survive a lost majority. docs/operations/backup.md describes all three.
//
// Invariants:
//  1. No source is modified: not a backup, an archive, or a survivor's directory.
//  2. A new ledger continues the versions and the Merkle tree of its parent, from a
//     term above every term that the parent can have used.
//  3. The output directory appears whole, or not at all.
package backup
