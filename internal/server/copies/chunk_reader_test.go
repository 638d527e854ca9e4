package copies

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

const testChunkContent = "records"

type fakeChunkSource struct {
	archiveReader
	openErr, readErr error
	damageCount      int
}

func (s *fakeChunkSource) OpenChunk(ledger.Version) (ledger.ChunkName, *io.SectionReader, error) {
	return ledger.ChunkName{}, io.NewSectionReader(s, 0, int64(len(testChunkContent))), s.openErr
}

func (s *fakeChunkSource) ReadAt(buffer []byte, offset int64) (int, error) {
	if s.readErr != nil {
		return 0, s.readErr
	}
	return copy(buffer, testChunkContent[offset:]), nil
}

func (s *fakeChunkSource) ReportDamage(ledger.ChunkName, error) { s.damageCount++ }

func TestDeferredChunkIsReadFromAnySourceThatHasIt(t *testing.T) {
	outage := os.ErrDeadlineExceeded
	for description, testCase := range map[string]struct {
		archive, peers          fakeChunkSource
		isComplete, isImpaired  bool
		expectedErr             error
		expectedPeerDamageCount int
	}{
		"the archive answers":       {},
		"the archive fails to open": {archive: fakeChunkSource{openErr: outage}, expectedPeerDamageCount: 1},
		"the archive fails to read": {archive: fakeChunkSource{readErr: outage}, expectedPeerDamageCount: 1},
		"the peers have pruned":     {peers: fakeChunkSource{openErr: outage}, isImpaired: true, expectedPeerDamageCount: 1},
		"both fail":                 {archive: fakeChunkSource{readErr: outage}, peers: fakeChunkSource{openErr: outage}, expectedErr: outage},
		"no chunk is deferred":      {archive: fakeChunkSource{openErr: outage}, isComplete: true, expectedErr: outage},
	} {
		reader := &chunkReader{
			archiveReader: &testCase.archive, peers: &testCase.peers,
			isIncomplete: func() bool { return !testCase.isComplete }, isArchiveImpaired: func() bool { return testCase.isImpaired },
		}
		var actual []byte
		name, content, err := reader.OpenChunk(1)
		if err == nil {
			actual, err = io.ReadAll(content)
		}
		require.ErrorIs(t, err, testCase.expectedErr, description)
		if err == nil {
			require.Equal(t, testChunkContent, string(actual), description)
			reader.ReportDamage(name, ledger.ErrCorrupt)
			require.Equal(t, testCase.expectedPeerDamageCount, testCase.peers.damageCount, description)
		}
	}
}
