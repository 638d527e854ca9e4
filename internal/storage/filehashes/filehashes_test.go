package filehashes

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
)

func FuzzFileHashes(f *testing.F) {
	seed := List{{Number: 7}: {1}, {IsDelta: true, Number: 7}: {2}}.EncodeContent()
	f.Add(seed[:len(seed)-checksumBytes])
	f.Fuzz(func(t *testing.T, body []byte) {
		decoded, err := decodeList(binary.LittleEndian.AppendUint64(slices.Clone(body), xxhash.Sum64(body)))
		if err != nil {
			return
		}
		actual, err := decodeList(decoded.EncodeContent())
		require.NoError(t, err)
		require.True(t, maps.Equal(decoded, actual))
	})
}
