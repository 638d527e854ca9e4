package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
)

const keyHashBytes = 4

func readMemberKeys(trustPath string) (keys []ed25519.PublicKey, err error) {
	var trust struct {
		Members []struct {
			PublicKey string `json:"public_key"`
		} `json:"members"`
	}
	content, err := os.ReadFile(trustPath)
	if err == nil {
		err = json.Unmarshal(content, &trust)
	}
	if err != nil {
		return nil, fmt.Errorf("read -trust %q: %w", trustPath, err)
	}
	for _, member := range trust.Members {
		fields := strings.SplitN(member.PublicKey, "+", 3)
		key, err := base64.StdEncoding.DecodeString(fields[len(fields)-1])
		if err != nil || len(key) != 1+ed25519.PublicKeySize {
			return nil, fmt.Errorf("%s: public_key %q is no Ed25519 verifier key", trustPath, member.PublicKey)
		}
		keys = append(keys, key[1:])
	}
	return keys, nil
}

// isReceiptValid reports whether receipt proves record, which may be nil, under a majority of memberKeys.
func isReceiptValid(receipt *response, record *transaction, memberKeys []ed25519.PublicKey) bool {
	text, signatureLines, _ := strings.Cut(receipt.Checkpoint, "\n\n")
	lines := strings.Split(text, "\n")
	if record == nil || receipt.ID != record.ID || !bytes.Contains(receipt.Record, []byte(record.getUniqueKey())) || len(lines) < 3 {
		return false
	}
	treeSize, _ := strconv.ParseInt(lines[1], 10, 64) // No proof is complete for size 0.
	root, isComplete := computeRoot(receipt, treeSize)
	return isComplete && base64.StdEncoding.EncodeToString(root[:]) == lines[2] && 2*countSigners(text+"\n", signatureLines, memberKeys) > len(memberKeys)
}

// computeRoot follows an inclusion proof as in RFC 9162, section 2.1.3.2.
func computeRoot(receipt *response, treeSize int64) (hash [sha256.Size]byte, isComplete bool) {
	index, lastIndex := receipt.ID.getVersion()-1, treeSize-1
	hash = sha256.Sum256(append([]byte{0}, receipt.Record...))
	for _, sibling := range receipt.InclusionProof {
		if lastIndex == 0 || index > lastIndex {
			return hash, false
		}
		if index&1 == 1 || index == lastIndex {
			hash = sha256.Sum256(slices.Concat([]byte{1}, sibling, hash[:]))
			for index&1 == 0 && index != 0 {
				index, lastIndex = index>>1, lastIndex>>1
			}
		} else {
			hash = sha256.Sum256(slices.Concat([]byte{1}, hash[:], sibling))
		}
		index, lastIndex = index>>1, lastIndex>>1
	}
	return hash, lastIndex == 0
}

func countSigners(text, signatureLines string, memberKeys []ed25519.PublicKey) int {
	unusedKeys := slices.Clone(memberKeys)
	for line := range strings.Lines(signatureLines) {
		signature, err := base64.StdEncoding.DecodeString(line[strings.LastIndex(line, " ")+1:])
		if err == nil && len(signature) > keyHashBytes {
			unusedKeys = slices.DeleteFunc(unusedKeys, func(key ed25519.PublicKey) bool { return ed25519.Verify(key, []byte(text), signature[keyHashBytes:]) })
		}
	}
	return len(memberKeys) - len(unusedKeys)
}
