package main

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/sha3"
	"encoding/binary"
	"math/big"

	"hubbard.example/ledgerkv/ledger"
)

// multisetHash is a hash of a set that can be maintained per write. Its elements are
// entry hashes, because a record names the entry that it replaces only by that hash.
type multisetHash interface {
	addElement(ledger.Hash)
	removeElement(ledger.Hash)
	getHash() ledger.Hash
}

// expandFunc fills output with pseudorandom bytes of element.
type expandFunc func(element ledger.Hash, output []byte)

func expandWithAES(element ledger.Hash, output []byte) {
	block, _ := aes.NewCipher(element[:]) // 32 bytes are a valid key.
	clear(output)
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(output, output)
}

func expandWithSHAKE(element ledger.Hash, output []byte) {
	shake := sha3.NewSHAKE128()
	_, _ = shake.Write(element[:]) // Neither call fails.
	_, _ = shake.Read(output)
}

const (
	latticeBytes = 2048
	laneHighBits = 0x8000_8000_8000_8000
)

// latticeHash is LtHash: 1,024 lanes of 16 bits, of which each word holds four.
type latticeHash struct {
	expand      expandFunc
	sum, vector [latticeBytes]byte
}

func (h *latticeHash) addElement(element ledger.Hash) {
	h.expand(element, h.vector[:])
	for offset := 0; offset < latticeBytes; offset += 8 {
		left, right := binary.LittleEndian.Uint64(h.sum[offset:]), binary.LittleEndian.Uint64(h.vector[offset:])
		binary.LittleEndian.PutUint64(h.sum[offset:], (left&^laneHighBits+right&^laneHighBits)^(left^right)&laneHighBits)
	}
}

func (h *latticeHash) removeElement(element ledger.Hash) {
	h.expand(element, h.vector[:])
	for offset := 0; offset < latticeBytes; offset += 8 {
		left, right := binary.LittleEndian.Uint64(h.sum[offset:]), binary.LittleEndian.Uint64(h.vector[offset:])
		binary.LittleEndian.PutUint64(h.sum[offset:], ((left|laneHighBits)-right&^laneHighBits)^(left^^right)&laneHighBits)
	}
}

func (h *latticeHash) getHash() ledger.Hash {
	return sha256.Sum256(h.sum[:])
}

// The modulus of MuHash is 2^productBits - modulusOffset.
const productBits = 3072

var (
	modulusOffset = big.NewInt(1103717)
	productMask   = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), productBits), big.NewInt(1))
	modulus       = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), productBits), modulusOffset)
)

// productHash is MuHash. It defers the division to getHash.
type productHash struct {
	numerator, denominator *big.Int
	factor, product, high  big.Int
	vector                 [productBits / 8]byte
}

func newProductHash() multisetHash {
	return &productHash{numerator: big.NewInt(1), denominator: big.NewInt(1)}
}

// multiplyByElement reduces by folding the high bits twice, which is cheaper than a division.
func (h *productHash) multiplyByElement(target *big.Int, element ledger.Hash) {
	expandWithAES(element, h.vector[:])
	target.Set(h.product.Mul(target, h.factor.SetBytes(h.vector[:])))
	for range 2 {
		h.product.Mul(h.high.Rsh(target, productBits), modulusOffset)
		target.Add(target.And(target, productMask), &h.product)
	}
}

func (h *productHash) addElement(element ledger.Hash) {
	h.multiplyByElement(h.numerator, element)
}

func (h *productHash) removeElement(element ledger.Hash) {
	h.multiplyByElement(h.denominator, element)
}

func (h *productHash) getHash() ledger.Hash {
	quotient := new(big.Int).ModInverse(h.denominator, modulus)
	return sha256.Sum256(quotient.Mod(quotient.Mul(quotient, h.numerator), modulus).Bytes())
}
