// Package audit verifies, compares, exports and replays ledger directories and
// archives offline. It needs no node, and never writes to a Source.
//
// Only [Source.Verify] authenticates a ledger. Every other function checks checksums,
// footers and the continuity of the chunks that it reads, which detects damage
// but not forgery.
//
// A directory may belong to a running or killed node: it is listed once, each
// file is read up to the size it had when opened, and a chunk that is renamed
// in between is read under its new name.
package audit
