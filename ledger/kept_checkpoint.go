package ledger

import (
	"bytes"
	"encoding/json"
	"fmt"

	jsonv2 "github.com/go-json-experiment/json"
)

// EncodeKeptCheckpoint returns a file that verifies with trust.json alone: the
// signed note and, unless chain is empty, an empty line and chain as JSON.
func EncodeKeptCheckpoint(signedNote []byte, chain []Handover) []byte {
	if len(chain) == 0 {
		return signedNote
	}
	encodedChain, err := json.Marshal(chain)
	if err != nil {
		panic(fmt.Sprintf("encode handovers, which hold only strings: %v", err))
	}
	return fmt.Appendf(nil, "%s\n%s\n", signedNote, encodedChain)
}

// DecodeKeptCheckpoint splits what EncodeKeptCheckpoint returned, or returns the
// checkpoint of a receipt. It verifies nothing.
func DecodeKeptCheckpoint(content []byte) (signedNote []byte, chain []Handover, err error) {
	if isReceipt(content) {
		receipt, err := ParseReceipt(content)
		if err != nil {
			return nil, nil, err
		}
		return []byte(receipt.Note), receipt.Chain, nil
	}
	content = trimLines(content)
	index := bytes.Index(content, []byte("\n\n["))
	if index < 0 {
		return content, nil, nil
	}
	if err := jsonv2.Unmarshal(content[index:], &chain, jsonv2.RejectUnknownMembers(true)); err != nil {
		return nil, nil, fmt.Errorf("%w: parse the handovers after the note: %w", ErrInvalidCheckpoint, err)
	}
	return content[:index+1], chain, nil
}

// trimLines undoes what editors and mail programs do to the ends of lines and of the file.
func trimLines(content []byte) []byte {
	trimmed := make([]byte, 0, len(content)+1)
	for line := range bytes.Lines(bytes.TrimSpace(content)) {
		trimmed = append(append(trimmed, bytes.TrimRight(line, " \t\r\n")...), '\n')
	}
	return trimmed
}

// isReceipt tells JSON from a note, which starts with its origin.
func isReceipt(content []byte) bool {
	return bytes.HasPrefix(bytes.TrimSpace(content), []byte("{"))
}

// OpenKeptCheckpoint is SignedCheckpoint.Open for the result of EncodeKeptCheckpoint.
func OpenKeptCheckpoint(genesis *Genesis, content []byte) (Checkpoint, error) {
	signedNote, chain, err := DecodeKeptCheckpoint(content)
	if err == nil {
		err = signedRoots{}.addKeptReceipt(genesis, content)
	}
	if err != nil {
		return Checkpoint{}, err
	}
	return (&SignedCheckpoint{Note: string(signedNote), Chain: chain}).Open(genesis)
}
