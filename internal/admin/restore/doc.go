// Package restore starts a new ledger from a backup or an archive. Package recovery builds the old state from other
// sources, and then starts its ledger through the same Target.
//
// Invariants:
//  1. No source is modified.
//  2. A new ledger continues the versions and the Merkle tree of its parent, from a
//     term above every term that the parent can have used.
//  3. The output directory appears whole, or not at all.
package restore
