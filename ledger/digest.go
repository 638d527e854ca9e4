package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math/bits"
)

// Hash is a SHA-256 hash.
type Hash [sha256.Size]byte

func (h Hash) String() string {
	return hex.EncodeToString(h[:])
}

// entryHashPrefix separates entry hashes from RFC 6962 leaf (0) and node (1) hashes.
const entryHashPrefix = 2

// HashEntry returns the hash of a key that holds value since version.
func HashEntry(key []byte, version Version, value []byte) (hash Hash) {
	header := [13]byte{entryHashPrefix}
	binary.LittleEndian.PutUint64(header[1:], uint64(version))
	binary.LittleEndian.PutUint32(header[9:], uint32(len(key)))
	hasher := sha256.New()
	hasher.Write(header[:])
	hasher.Write(key)
	hasher.Write(value)
	hasher.Sum(hash[:0])
	return hash
}

// StateDigest is the sum, modulo 2^256, of the hashes of all live entries, each
// read as a little-endian integer. The empty state has the zero digest.
//
// The sum is independent of order, so it is maintained per write and computed
// in parallel. It detects divergence and corruption. It is not collision
// resistant against chosen entries; the Merkle tree authenticates the ledger.
type StateDigest [sha256.Size]byte

// AddHash adds an entry's hash, or a partial digest, to d.
func (d *StateDigest) AddHash(hash Hash) {
	var carry, limb uint64
	for offset := 0; offset < len(d); offset += 8 {
		limb, carry = bits.Add64(binary.LittleEndian.Uint64(d[offset:]), binary.LittleEndian.Uint64(hash[offset:]), carry)
		binary.LittleEndian.PutUint64(d[offset:], limb)
	}
}

// SubtractHash removes an entry's hash from d.
func (d *StateDigest) SubtractHash(hash Hash) {
	var borrow, limb uint64
	for offset := 0; offset < len(d); offset += 8 {
		limb, borrow = bits.Sub64(binary.LittleEndian.Uint64(d[offset:]), binary.LittleEndian.Uint64(hash[offset:]), borrow)
		binary.LittleEndian.PutUint64(d[offset:], limb)
	}
}

// ApplyRecord advances d over the writes of record.
func (d *StateDigest) ApplyRecord(record *Record) {
	for index := range record.Writes {
		d.ApplyWrite(&record.Writes[index], record.ID.Version)
	}
}

// ApplyWrite advances d over one write of the record of version. It returns the entry hash of a put, and zero for a delete.
func (d *StateDigest) ApplyWrite(write *Write, version Version) (hash Hash) {
	if write.Replaces {
		d.SubtractHash(write.ReplacedHash)
	}
	if write.Delete {
		return hash
	}
	if string(write.Key) == CutsKey {
		// An invalid value removes nothing. Stores and replays refuse it.
		change, _ := DecodeCutChange(write.Value, version)
		d.SubtractHash(Hash(change.RemovedDigest))
	}
	hash = HashEntry(write.Key, version, write.Value)
	d.AddHash(hash)
	return hash
}

func (d StateDigest) String() string {
	return Hash(d).String()
}
