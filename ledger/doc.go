// Package ledger defines the files that auditors receive: records, the Merkle
// tree over them, signed checkpoints and chunks. docs/internals/ledger-format.md gives
// the byte layouts.
//
// To verify a proof, read trust.json with [ParseGenesis], and call
// [Receipt.Verify] or [ConsistencyProof.Verify]. Package audit reads and verifies
// whole ledgers, and passes each [Record] to its caller.
//
// [ChunkBuilder], [ChunkReader], [FrameReader], [Tree], [Signer] and [Verifier],
// and the functions that size and parse parts of a chunk, are the primitives that
// nodes and package audit share. The byte formats that they implement are stable;
// their Go signatures may change before release 1.0.
//
// Invariant: every byte of a chunk, and every chunk boundary, depends only on
// the genesis record and the committed records. Batch sizes, restarts, leader
// changes and rolled-back records have no effect on them.
package ledger
