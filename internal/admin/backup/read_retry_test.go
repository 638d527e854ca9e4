package backup

import (
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyAPersistentReadErrorIsDamageOfALog(t *testing.T) {
	source := newTestLedger(t).extendLedger(2, 'a')
	directory := source.writeLoggingSurvivor(0, loggedWrite{2, "acknowledged"})
	for _, kind := range []errorfs.OpKind{errorfs.OpFileRead, errorfs.OpFileReadAt} {
		for faultDuration, isDamageExpected := range map[time.Duration]bool{3 * time.Second: false, time.Hour: true} {
			synctest.Test(t, func(t *testing.T) {
				startedAt, survivor := time.Now(), &Survivor{Directory: directory}
				require.NoError(t, survivor.readLog(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == kind && time.Since(startedAt) < faultDuration {
						return &os.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
					}
					return nil
				}))))
				require.NoError(t, survivor.log.Close())
				require.Equal(t, isDamageExpected, survivor.log.Damage != nil, "damage after EIO for %s", faultDuration)
				require.Less(t, time.Since(startedAt), 10*time.Second, "the delay is repeated for each block")
				if !isDamageExpected {
					require.EqualValues(t, 22, survivor.LastID.Version)
				}
			})
		}
	}
}
