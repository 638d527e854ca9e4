package standby

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
)

// A node has followed on two hosts, and restarts on each. Release 0.3.0 names no marker.
func TestPromotionSparesANodeItsRejoinOnOneHostAtMost(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	for _, namedHost := range []string{"first", "second", "none"} {
		hosts, markIDs := vfs.NewMem(), map[string][]rejoin.MarkID{}
		restartProcess := func(host string) *rejoin.SyncMarker {
			marker, err := rejoin.OpenSyncMarker(hosts, host, "boot")
			require.NoError(t, err)
			return marker
		}
		for _, host := range []string{"first", "second"} {
			marker := restartProcess(host)
			_, err := marker.RecordUnclaimed()
			require.NoError(t, err)
			markID, err := marker.ReadMarkID()
			require.NoError(t, err)
			markIDs[host] = []rejoin.MarkID{markID}
		}
		for host := range markIDs {
			options := newFollowerOptions(t, t.TempDir(), source.Genesis)
			follower, promotion := preparePromotion(t, options, source, rand.New(rand.NewPCG(0, 0)))
			options.SyncMarker, promotion.MarkIDs = restartProcess(host), markIDs[namedHost]
			mark, err := options.SyncMarker.ReadStandbyMark()
			require.NoError(t, err)
			require.Equal(t, rejoin.MarkInherited, mark, "a restarted node excludes a membership on another host")
			require.NoError(t, CompletePromotion(t.Context(), options, promotion, follower))
			log, recovery, err := wal.Open(wal.Options{FS: vfs.Default, Directory: follower.files.getPath(datadir.WALDirectoryName)})
			require.NoError(t, err)
			require.NoError(t, log.Close())
			actual, err := options.SyncMarker.CheckDisk(0, 0, recovery.Sequence)
			require.NoError(t, err)
			require.Equal(t, host == namedHost, actual == rejoin.DiskIsCurrent, "the disk is current on host %s, with the marker of host %s named", host, namedHost)
		}
	}
}
