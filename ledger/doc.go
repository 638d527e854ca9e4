// Package ledger defines the files that auditors receive: records, the Merkle
// tree over them, signed checkpoints and chunks. docs/ledger-format.md gives
// the byte layouts.
//
// Invariant: every byte of a chunk, and every chunk boundary, depends only on
// the genesis record and the committed records. Batch sizes, restarts, leader
// changes and rolled-back records have no effect on them.
package ledger
