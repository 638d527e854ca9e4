// Package keyedhash recognizes bytes that the owner of a key has seen before, at several times the speed of SHA-256.
//
// The hash is GMAC under a secret key. Two inputs of n bytes that were chosen without knowledge of the key agree
// in 64 given bits with a probability of at most about n/16 * 2^-64. That holds only while no hash is
// disclosed, so a Hash must never be logged or sent, and is stored only in encrypted form.
package keyedhash

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"sync"
)

// Hash has two halves, so that one can select a slot and the other be stored in it.
type Hash struct {
	Slot, Tag uint64
}

// Key selects a hash function. It is safe for concurrent use.
type Key struct {
	authenticator cipher.AEAD
}

// ProcessKey is random, and never leaves the process.
var ProcessKey = func() *Key {
	var secret [16]byte
	_, _ = rand.Read(secret[:]) // It never fails.
	return NewKey(secret)
}()

// NewKey takes a secret that has no other use.
func NewKey(secret [16]byte) *Key {
	block, err := aes.NewCipher(secret[:])
	if err != nil {
		panic(err)
	}
	mode, err := cipher.NewGCM(block)
	if err != nil {
		panic(err)
	}
	return &Key{mode}
}

// scratch holds the arguments of Seal, which would otherwise be allocated for each call.
type scratch struct {
	nonce  [12]byte
	output [16]byte
	input  []byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (s *scratch) computeHash(key *Key, number uint64, content []byte) Hash {
	binary.LittleEndian.PutUint64(s.nonce[:], number)
	output := key.authenticator.Seal(s.output[:0], s.nonce[:], nil, content)
	return Hash{binary.LittleEndian.Uint64(output), binary.LittleEndian.Uint64(output[8:])}
}

// HashBytes covers number and content, under ProcessKey.
func HashBytes(number uint64, content []byte) Hash {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	return s.computeHash(ProcessKey, number, content)
}

// HashPair covers two short strings, and where the first ends. It copies both.
func (k *Key) HashPair(first, second []byte) Hash {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	s.input = append(append(s.input[:0], first...), second...)
	return s.computeHash(k, uint64(len(first)), s.input)
}
