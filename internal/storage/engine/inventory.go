package engine

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Migrator interprets the directories of earlier releases. Package migrate implements it.
type Migrator interface {
	// ReadInventory lists the tables of a directory that has no manifest. It modifies no file, and returns nil if no earlier release maintains the directory.
	ReadInventory(fs vfs.FS, directory string) (*Inventory, error)
	// VerifyInventory compares the files with their positions in an inventory that has no hash of them.
	VerifyInventory(fs vfs.FS, directory string, inventory Inventory) error
}

// Inventory is the layout of a directory, as a Migrator sees it.
type Inventory struct {
	// Tiers holds the runs of each tier, newest first.
	Tiers  [maxTierCount][]InventoryRun
	Bottom InventoryRun
}

// InventoryRun is a list of disjoint spans in key order.
type InventoryRun struct {
	// RowBytes is the size of the run before a compaction consumed a part of it, or 0 if that is unknown.
	RowBytes int64
	Spans    []InventorySpan
}

// InventorySpan is the part of a table that no compaction has consumed.
type InventorySpan struct {
	TableNumber uint64
	KeyRange
}

// readLayout returns the layout of the manifest, or else that of the Migrator, whose runs have no size yet.
// The tables are not open. Without either, the error wraps os.ErrNotExist.
func (e *Engine) readLayout() (stored layout, lastNumber uint64, isMigrated bool, err error) {
	stored, lastNumber, err = readManifest(e.options.FS, e.directory)
	if !errors.Is(err, os.ErrNotExist) || e.options.Migrator == nil {
		return stored, lastNumber, false, err
	}
	inventory, inventoryErr := e.options.Migrator.ReadInventory(e.options.FS, e.directory)
	if inventoryErr != nil {
		return layout{}, 0, true, fmt.Errorf("list the tables of an earlier release: %w", inventoryErr)
	} else if inventory == nil {
		return layout{}, 0, false, err
	}
	convertSpans := func(listed InventoryRun) (spans spanList) {
		for _, part := range listed.Spans {
			spans, lastNumber = append(spans, span{&table{number: part.TableNumber}, part.KeyRange}), max(lastNumber, part.TableNumber)
		}
		return spans
	}
	for index, runs := range inventory.Tiers {
		for _, listed := range runs {
			stored.tiers[index].runs = append(stored.tiers[index].runs, run{spans: convertSpans(listed)})
		}
	}
	stored.bottom = convertSpans(inventory.Bottom)
	return stored, lastNumber, true, nil
}

func (l *layout) describeInventory() (inventory Inventory) {
	describeRun := func(stored run) InventoryRun {
		described := InventoryRun{RowBytes: stored.size.rowBytes}
		for _, part := range stored.spans {
			described.Spans = append(described.Spans, InventorySpan{part.table.number, part.KeyRange})
		}
		return described
	}
	for index, level := range l.tiers {
		for _, stored := range append([]run{level.incoming}, level.runs...) {
			inventory.Tiers[index] = append(inventory.Tiers[index], describeRun(stored))
		}
	}
	inventory.Bottom = describeRun(run{spans: l.bottom})
	return inventory
}

// TableSample describes the content of one table file.
type TableSample struct {
	Bounds   KeyRange
	RowBytes int64
	// Value is that of the sampled key, or nil.
	Value []byte
}

// SampleTable reads the first row of the table at path, its last row, and the row of key.
func SampleTable(fs vfs.FS, path string, key []byte) (TableSample, error) {
	whole, err := openSpan(fs, path)
	if err != nil {
		return TableSample{}, err
	}
	defer whole.table.releaseReference()
	value, _, err := whole.table.seekRow(context.Background(), key, new(location))
	return TableSample{Bounds: whole.KeyRange, RowBytes: whole.table.size.rowBytes, Value: value}, err
}
