//go:build process

package tests

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
)

// Every byte of this log was synced, so a client must refuse each damaged copy and leave it as it is.
func TestConformanceOfOutboxWithRandomDamage(t *testing.T) {
	runWithClientsThatHave(t, featureOutbox, func(ctx context.Context, t *testing.T, program []string) {
		d, original := startDriver(ctx, t, program, conformance.Configuration{Endpoints: []string{startMockLedger(t, mockLedgerID, nil)}}), t.TempDir()
		d.openOutbox(original)
		for entries := range slices.Chunk(newScanEntries("scan/", 6), 2) {
			d.appendEntries(entries...)
		}
		content, random := readOutboxLog(t, original), rand.New(rand.NewPCG(1, 0))
		marker, err := os.ReadFile(filepath.Join(original, "outbox.synced"))
		require.NoError(t, err)
		for index := range 300 {
			damaged, offset := slices.Clone(content), random.IntN(len(content))
			switch index % 3 {
			case 0:
				damaged[offset] ^= byte(1 + random.IntN(255))
			case 1:
				damaged = slices.Delete(damaged, offset, offset+1+random.IntN(len(content)-offset))
			default:
				clear(damaged[offset:min(offset+512, len(content))])
			}
			directory := filepath.Join(original, fmt.Sprint(index))
			require.NoError(t, os.Mkdir(directory, 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(directory, "outbox.synced"), marker, 0o600))
			require.NoError(t, os.WriteFile(filepath.Join(directory, "outbox.log"), damaged, 0o600))
			_, completion := d.tryCommand(conformance.Command{Operation: conformance.OpenOutbox, Key: directory})
			require.Contains(t, completion.Error, "outbox", "damage %d at offset %d", index, offset)
			require.Equal(t, damaged, readOutboxLog(t, directory), "damage %d at offset %d", index, offset)
		}
	})
}
