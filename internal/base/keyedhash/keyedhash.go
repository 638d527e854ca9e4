// Package keyedhash recognizes bytes that this process has seen before, at several times the speed of SHA-256.
//
// The hash is GMAC under a random key. Two inputs of n bytes that were chosen without knowledge of the key agree
// in 64 given bits with a probability of at most about n/16 * 2^-64. That holds only while no hash is
// disclosed, so a Hash must never be stored in a file, logged or sent.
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

var authenticator = func() cipher.AEAD {
	var key [16]byte
	_, _ = rand.Read(key[:]) // It never fails.
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err)
	}
	mode, err := cipher.NewGCM(block)
	if err != nil {
		panic(err)
	}
	return mode
}()

// scratch holds the arguments of Seal, which would otherwise be allocated for each call.
type scratch struct {
	nonce  [12]byte
	output [16]byte
	input  []byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (s *scratch) computeHash(number uint64, content []byte) Hash {
	binary.LittleEndian.PutUint64(s.nonce[:], number)
	output := authenticator.Seal(s.output[:0], s.nonce[:], nil, content)
	return Hash{binary.LittleEndian.Uint64(output), binary.LittleEndian.Uint64(output[8:])}
}

// HashBytes covers number and content.
func HashBytes(number uint64, content []byte) Hash {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	return s.computeHash(number, content)
}

// HashPair covers two short strings, and where the first ends. It copies both.
func HashPair(first, second []byte) Hash {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	s.input = append(append(s.input[:0], first...), second...)
	return s.computeHash(uint64(len(first)), s.input)
}
