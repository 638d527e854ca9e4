// Package audit verifies, compares, exports and replays ledger directories and
// archives offline. It needs no node, and never writes to a Source.
//
// [Source.Verify] checks a whole ledger. The methods that return records return only
// those that a verified majority signature covers; see [SignatureOptions].
// [Source.ReadUnverifiedRecords] and [Compare] check checksums, footers and the
// continuity of the chunks, which detects damage but not forgery.
//
// A directory may belong to a running or killed node: it is listed once, each
// file is read up to the size it had when opened, and a chunk that is renamed
// in between is read under its new name.
package audit
