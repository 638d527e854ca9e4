//go:build process

package tests

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"encoding/pem"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// pemSample is a bundle of certificates with one edit at most.
type pemSample struct {
	content []byte
	// expectedBlocks has the DER of each block of which content has at least the word BEGIN.
	expectedBlocks [][]byte
	isDamaged      bool
	// hasReplacedByte allows other bytes in one block, since only its signature reveals a changed base64 digit.
	hasReplacedByte bool
}

func generatePEMSample(random *rand.Rand) pemSample {
	var sample pemSample
	var blockOffsets []int
	pickText := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	for range 1 + random.IntN(3) {
		length := 256 + random.IntN(64)
		encoded := binary.BigEndian.AppendUint16([]byte{0x30, 0x82}, uint16(length))
		for range length {
			encoded = append(encoded, byte(random.Uint32()))
		}
		text := strings.TrimSpace(string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})))
		sample.content = append(sample.content, pickText("", "", "\ufeff", "\n# comment\n", "\nsubject=CN = root\n")...)
		blockOffsets = append(blockOffsets, len(sample.content))
		sample.content = append(sample.content, strings.ReplaceAll(text, "\n", pickText("\n", "\r\n", "\r", "\n  "))+pickText("", "\n", "\r\n")...)
		sample.expectedBlocks = append(sample.expectedBlocks, encoded)
	}

	// Half of the edits are near a boundary.
	offset := random.IntN(len(sample.content))
	if random.IntN(2) == 0 {
		offset = min(max(blockOffsets[random.IntN(len(blockOffsets))]+random.IntN(70)-35, 0), len(sample.content)-1)
	}
	lineStart := bytes.LastIndexAny(sample.content[:offset], "\r\n") + 1
	lineEnd := offset + bytes.IndexAny(slices.Concat(sample.content[offset:], []byte("\n")), "\r\n")
	newByte := pickText("-", "#", ":", "=", " ", "\n", "A", string([]byte{byte(random.Uint32())}))[0]
	sample.isDamaged = true
	switch random.IntN(7) {
	case 0:
		sample.isDamaged = false
	case 1:
		sample.content[offset], sample.hasReplacedByte = newByte, true
	case 2:
		sample.content = slices.Insert(sample.content, offset, newByte)
	case 3:
		sample.content = slices.Delete(sample.content, offset, min(offset+1+random.IntN(20), len(sample.content)))
	case 4:
		sample.content = slices.Delete(sample.content, lineStart, lineEnd)
	case 5:
		sample.content = slices.Concat(sample.content[:lineEnd], []byte("\n"), sample.content[lineStart:])
	case 6:
		sample.content = sample.content[:offset]
		blockCount, _ := slices.BinarySearch(blockOffsets, offset-len("-----BEGIN")+1)
		sample.expectedBlocks = sample.expectedBlocks[:blockCount]
	}
	return sample
}

func checkPEMResult(t *testing.T, sample pemSample, resultLine string) {
	var result struct{ Blocks, Error string }
	require.NoError(t, json.Unmarshal([]byte(resultLine), &result))
	if result.Error != "" {
		require.True(t, sample.isDamaged, "%s for the intact file %q", result.Error, sample.content)
		require.Regexp(t, `^ca\.crt(: PEM block \d is damaged| is empty| has no PEM block)`, result.Error)
		return
	}
	var blocks [][]byte
	for block, rest := pem.Decode([]byte(result.Blocks)); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block.Bytes)
	}
	require.Len(t, blocks, len(sample.expectedBlocks), "the blocks of %q", sample.content)
	for index, block := range blocks {
		if sample.hasReplacedByte && !bytes.Equal(sample.expectedBlocks[index], block) {
			sample.hasReplacedByte = false
			require.Len(t, block, len(sample.expectedBlocks[index]), "block %d of %q", index, sample.content)
		} else {
			require.Equal(t, sample.expectedBlocks[index], block, "block %d of %q", index, sample.content)
		}
	}
}

func TestPEMParsersOfJavaAndTypeScriptDropNoDamagedBlock(t *testing.T) {
	t.Parallel()
	const sampleCount = 10_000
	const script = `
const { normalizePem } = require(process.argv[1]);
for (const line of require("node:fs").readFileSync(process.argv[2], "ascii").split("\n").slice(0, -1)) {
  try {
    console.log(JSON.stringify({ blocks: normalizePem(Buffer.from(line, "base64"), "ca.crt") }));
  } catch (error) {
    console.log(JSON.stringify({ error: error.message }));
  }
}`
	random, samples := rand.New(rand.NewPCG(1, 1)), make([]pemSample, sampleCount)
	var input []byte
	for index := range samples {
		samples[index] = generatePEMSample(random)
		input = append(base64.StdEncoding.AppendEncode(input, samples[index].content), '\n')
	}
	inputPath := filepath.Join(t.TempDir(), "samples")
	require.NoError(t, os.WriteFile(inputPath, input, 0o600))
	for _, language := range []string{"java", "typescript"} {
		t.Run(language, func(t *testing.T) {
			var command []string
			if language == "java" {
				command = getJavaCheckCommand(t, "PemCheck", inputPath)
			} else {
				command = []string{"node", "--eval", script, filepath.Join(filepath.Dir(getDriverCommand(t, language)[1]), "../src/pem.js"), inputPath}
			}
			process := exec.CommandContext(newContext(t), command[0], command[1:]...)
			process.Stderr = t.Output()
			output, err := process.Output()
			require.NoError(t, err)
			resultLines := slices.Collect(strings.Lines(string(output)))
			require.Len(t, resultLines, sampleCount)
			for index, sample := range samples {
				checkPEMResult(t, sample, resultLines[index])
			}
		})
	}
}
