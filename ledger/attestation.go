package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
)

const (
	// AttestedSegmentBytes is the unit in which a part of an attested chunk is verified.
	AttestedSegmentBytes = 256 << 10
	// MaxAttestationBytes bounds the signed attestation of the largest chunk.
	MaxAttestationBytes = 256 << 10

	// attestationTitle has a space, which no origin has, so that no attestation is a checkpoint.
	attestationTitle = "chunk attestation v1"
)

// ErrInvalidAttestation reports an attestation that is malformed or lacks a member's valid signature.
var ErrInvalidAttestation = errors.New("invalid chunk attestation")

// ChunkAttestation describes the bytes of one replica's copy of a sealed chunk.
// With that replica's signature, it stands in for the copy after pruning.
type ChunkAttestation struct {
	Name      ChunkName
	SizeBytes int64
	SHA256    Hash
	// SegmentHashes holds the SHA-256 of each AttestedSegmentBytes of the file, and of the remainder.
	SegmentHashes []Hash
}

func (a *ChunkAttestation) formatText(origin string) string {
	text := fmt.Appendf(nil, "%s\n%s\n%s\n%d\n%s\n", attestationTitle, origin, a.Name, a.SizeBytes, base64.StdEncoding.EncodeToString(a.SHA256[:]))
	for _, hash := range a.SegmentHashes {
		text = append(base64.StdEncoding.AppendEncode(text, hash[:]), '\n')
	}
	return string(text)
}

func parseAttestationText(text, origin string) (*ChunkAttestation, error) {
	const fixedLineCount = 5
	lines := strings.Split(strings.TrimSuffix(text, "\n"), "\n")
	if len(lines) <= fixedLineCount || lines[0] != attestationTitle || lines[1] != origin {
		return nil, fmt.Errorf("text starts with %.160q, expected %q and origin %q", text, attestationTitle, origin)
	}
	// A field that does not parse fails the comparison below.
	attestation := &ChunkAttestation{}
	attestation.Name, _ = ParseChunkName(lines[2])
	attestation.SizeBytes, _ = strconv.ParseInt(lines[3], 10, 64)
	attestation.SHA256, _ = parseHashField("hash", lines[4])
	for _, line := range lines[fixedLineCount:] {
		hash, _ := parseHashField("hash", line)
		attestation.SegmentHashes = append(attestation.SegmentHashes, hash)
	}
	if !attestation.Name.IsSealed() || attestation.SizeBytes <= 0 || attestation.formatText(origin) != text ||
		int64(len(attestation.SegmentHashes)) != (attestation.SizeBytes-1)/AttestedSegmentBytes+1 {
		return nil, errors.New("text is not a sealed chunk's name, size, hash and one hash per segment in the canonical encoding")
	}
	return attestation, nil
}

// VerifySegment returns an error unless content is the segment at index of the attested file.
func (a *ChunkAttestation) VerifySegment(index int, content []byte) error {
	if actual := Hash(sha256.Sum256(content)); actual != a.SegmentHashes[index] {
		return fmt.Errorf("the %d bytes at offset %d of chunk %s have SHA-256 %s, expected the attested %s",
			len(content), int64(index)*AttestedSegmentBytes, a.Name, actual, a.SegmentHashes[index])
	}
	return nil
}

// SignAttestation returns attestation as a signed note. Equal input gives equal bytes.
func (s *Signer) SignAttestation(attestation *ChunkAttestation) []byte {
	encoded, err := note.Sign(&note.Note{Text: attestation.formatText(s.origin)}, s.key)
	if err != nil {
		panic(fmt.Sprintf("sign the attestation of chunk %s with an in-memory Ed25519 key: %v", attestation.Name, err))
	}
	return encoded
}

// OpenAttestation returns the attestation in a note that the present or former member id signed.
func (v *Verifier) OpenAttestation(id NodeID, encoded []byte) (*ChunkAttestation, error) {
	// A restored ledger can share the archived chunks of an ancestor, whose members attested them.
	for v.parent != nil && !bytes.Contains(encoded, []byte(v.origin)) {
		v = v.parent
	}
	attestation, err := v.openAttestationNote(id, encoded)
	if err != nil {
		return nil, fmt.Errorf("%w of node %d: %w", ErrInvalidAttestation, id, err)
	}
	return attestation, nil
}

func (v *Verifier) openAttestationNote(id NodeID, encoded []byte) (*ChunkAttestation, error) {
	if len(encoded) > MaxAttestationBytes {
		return nil, fmt.Errorf("size is %d bytes, expected at most %d", len(encoded), MaxAttestationBytes)
	}
	for _, epoch := range slices.Backward(v.epochs) {
		if node, found := epoch.membership.GetNode(id); found {
			key, err := note.NewVerifier(node.PublicKey)
			if err != nil {
				return nil, err
			}
			opened, err := note.Open(encoded, note.VerifierList(key))
			if err != nil {
				return nil, err
			}
			return parseAttestationText(opened.Text, v.origin)
		}
	}
	return nil, errors.New("no member has had that ID")
}
