package store

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxRefreshFilterBytes bounds the filters that one refresh reads, so that
// neither Open nor a flush waits for those of a large store. Further refreshes follow.
const maxRefreshFilterBytes = 2 << 20

// tableCatalog maintains the current tableView. A compaction does not
// invalidate a view; it is refreshed then only to release the removed files.
type tableCatalog struct {
	options Options
	// reportError receives the failure of a refresh in the background.
	reportError func(error)
	directory   string
	// readerOptions name the block cache.
	readerOptions sstable.ReaderOptions
	// filterLimitBytes bounds the filters in memory, which the newest tables get first.
	filterLimitBytes int64
	current          atomic.Pointer[tableView]
	largeRows        largeRowIndex

	// mutex serializes refreshes and guards the fields below.
	mutex sync.Mutex
	// source is nil before startCatalog and after closeCatalog.
	source     *pebble.DB
	openTables map[pebble.TableNum]table

	isRefreshQueued atomic.Bool
}

func newTableCatalog(options Options, directory string, cache *pebble.Cache, reportError func(error)) *tableCatalog {
	catalog := &tableCatalog{
		options: options, directory: directory, reportError: reportError, readerOptions: tableOptions.MakeReaderOptions(),
		filterLimitBytes: options.CacheBytes - getBlockCacheBytes(options.CacheBytes),
	}
	catalog.readerOptions.CacheOpts.CacheHandle = cache.NewHandle()
	catalog.openTables = map[pebble.TableNum]table{}
	catalog.current.Store(&tableView{err: ErrClosed})
	return catalog
}

func (c *tableCatalog) startCatalog(source *pebble.DB) error {
	c.mutex.Lock()
	c.source = source
	c.mutex.Unlock()
	return c.refreshView()
}

// closeCatalog waits for the lookups in progress and closes every table.
func (c *tableCatalog) closeCatalog() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.source = nil
	err := c.replaceView(&tableView{err: ErrClosed})
	c.readerOptions.CacheOpts.CacheHandle.Close()
	return err
}

// acquireView returns the current view without blocking. The caller releases it.
func (c *tableCatalog) acquireView() *tableView {
	for {
		if view := c.current.Load(); view.users.TryRLock() {
			return view
		}
	}
}

// queueRefresh refreshes the view in the background, unless a refresh is about to start.
func (c *tableCatalog) queueRefresh() {
	if c.isRefreshQueued.Swap(true) {
		return
	}
	go func() {
		if err := c.refreshView(); err != nil {
			c.reportError(err)
		}
	}()
}

// refreshView installs a view that includes every ingest that has returned.
// After an error, lookups fail with it: the previous view may be out of date.
func (c *tableCatalog) refreshView() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRefreshQueued.Store(false)
	if c.source == nil {
		return nil
	}
	view := &tableView{}
	for previousPath := ""; ; {
		var path string
		view.runs, path, view.err = c.openRuns()
		// Pebble may remove a table after listing it. One that is listed again is missing.
		if !errors.Is(view.err, os.ErrNotExist) || path == previousPath {
			return errors.Join(view.err, c.replaceView(view))
		}
		previousPath = path
	}
}

// openRuns opens the tables that Pebble lists now. failedPath accompanies an error.
func (c *tableCatalog) openRuns() (runs [][]table, failedPath string, err error) {
	levels, err := c.source.SSTables()
	if err != nil {
		return nil, "", fmt.Errorf("list tables: %w", err)
	}
	slices.Reverse(levels[0]) // Pebble lists L0 oldest first.
	if failedPath, err := c.openNewTables(levels); err != nil {
		return nil, failedPath, fmt.Errorf("open table %s: %w", failedPath, classifyParseError(err))
	}
	var filterBytes, readBytes int64
	for _, listedRun := range slices.Concat(slices.Collect(slices.Chunk(levels[0], 1)), levels[1:]) {
		run := make([]table, len(listedRun))
		for index := range listedRun {
			opened := c.openTables[listedRun[index].FileNum]
			switch {
			case filterBytes >= c.filterLimitBytes:
				opened.filter = nil
			case opened.filter != nil:
			case readBytes >= maxRefreshFilterBytes && !c.options.Deterministic:
				c.queueRefresh()
			default:
				if opened.filter, err = readFilter(opened.reader); err != nil {
					return nil, opened.path, fmt.Errorf("read the filter of table %s: %w", opened.path, classifyParseError(err))
				}
				readBytes += int64(len(opened.filter))
			}
			filterBytes += int64(len(opened.filter))
			run[index], c.openTables[listedRun[index].FileNum] = opened, opened
		}
		if len(run) > 0 {
			runs = append(runs, run)
		}
	}
	return runs, "", nil
}

// openNewTables adds the tables that are missing from openTables. At Open, that is all of them.
func (c *tableCatalog) openNewTables(levels [][]pebble.SSTableInfo) (failedPath string, err error) {
	var infos []*pebble.SSTableInfo
	for _, level := range levels {
		for index := range level {
			if _, isOpen := c.openTables[level[index].FileNum]; !isOpen {
				infos = append(infos, &level[index])
			}
		}
	}
	tables, failures := make([]table, len(infos)), make([]error, len(infos))
	_ = c.options.RunTasks(len(infos), func(index int) error {
		tables[index], failures[index] = c.openTable(infos[index])
		return failures[index]
	})
	for index, opened := range tables {
		if opened.reader != nil {
			c.openTables[infos[index].FileNum] = opened
		} else if err == nil {
			failedPath, err = opened.path, failures[index]
		}
	}
	return failedPath, err
}

func (c *tableCatalog) openTable(info *pebble.SSTableInfo) (table, error) {
	fs := c.options.DatabaseFS
	opened := table{path: fs.PathJoin(c.directory, info.BackingSSTNum.String()+tableSuffix), firstKey: info.Smallest.UserKey, lastKey: info.Largest.UserKey}
	if info.Virtual {
		return opened, errors.New("table is virtual, expected a physical table")
	}
	file, err := fs.Open(opened.path, vfs.RandomReadsOption)
	if err != nil {
		return opened, err
	}
	options := c.readerOptions
	options.CacheOpts.FileNum = info.BackingSSTNum
	opened.reader, err = openTableReader(file, options)
	return opened, err
}

// replaceView installs view and closes the tables that are not in it. Closing a
// removed file frees its blocks, which is too slow to leave to the last lookup.
func (c *tableCatalog) replaceView(view *tableView) (err error) {
	c.current.Swap(view).users.Lock()
	isInView := map[*sstable.Reader]bool{}
	for _, listed := range slices.Concat(view.runs...) {
		isInView[listed.reader] = true
	}
	for number, opened := range c.openTables {
		if !isInView[opened.reader] {
			delete(c.openTables, number)
			c.readerOptions.CacheOpts.CacheHandle.EvictFile(opened.reader.BlockReader().FileNum())
			err = errors.Join(err, opened.reader.Close())
		}
	}
	return err
}
