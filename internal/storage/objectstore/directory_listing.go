package objectstore

import (
	"errors"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"
)

// A file system lists a directory only as a whole and unsorted. An archive of
// release 0.1.0 can have millions of chunks in one, so a listing keeps a bounded
// window of names, from which later pages are served.
const (
	defaultWindowNameCount = 1 << 15
	cachedWindowCount      = 4
	// windowLifetime bounds how long a file that is added within a cached window stays unlisted.
	windowLifetime = 5 * time.Minute
	// directoryEnd, after the name of a subdirectory, sorts after every name under it.
	directoryEnd = "\xff"
	// modificationTimeResolution exceeds the resolution of any file system's times.
	modificationTimeResolution = 3 * time.Second
	// A file system returns more than atomicEntryCount entries with one system call.
	atomicEntryCount = 16
	// maxRereadCount exceeds the number of times that one record of an archive moves to a merged increment.
	maxRereadCount = 8
)

// listingWindow holds the first sorted names after startAfter, those of subdirectories with a final slash.
type listingWindow struct {
	directory, startAfter string
	names                 []string
	// isLast is set if no name follows.
	isLast             bool
	modifiedAt, readAt time.Time
}

// directoryLister caches the windows of directories with more than windowNameCount entries.
type directoryLister struct {
	windowNameCount int
	// readEntries, unless nil, replaces os.File.ReadDir.
	readEntries func(directory *os.File, count int) ([]os.DirEntry, error)

	mutex   sync.Mutex
	windows []listingWindow
}

func (l *directoryLister) listWindow(rootPath, directory, startAfter string, isComplete bool) (listingWindow, error) {
	// Entries read through an os.Root would each cost a stat.
	file, err := os.Open(filepath.Join(rootPath, directory))
	if err != nil {
		return listingWindow{}, err
	}
	defer func() { _ = file.Close() }() // The directory is only read.
	info, err := file.Stat()
	if err != nil {
		return listingWindow{}, err
	}
	window := listingWindow{directory: directory, startAfter: startAfter, isLast: true, modifiedAt: info.ModTime(), readAt: time.Now()}
	if cached, isFound := l.findWindow(window); isFound {
		return cached, nil
	}
	entryCount, err := l.readWindow(file, &window)
	if err == nil && isComplete && entryCount > atomicEntryCount {
		err = l.rereadWindow(file, &window)
	}
	// The end of a directory is never outdated, so a change after this read must change modifiedAt.
	if err == nil && entryCount > l.windowNameCount && (!window.isLast || window.readAt.Sub(window.modifiedAt) > modificationTimeResolution) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.windows = append(slices.Delete(l.windows, 0, max(len(l.windows)+1-cachedWindowCount, 0)), window)
	}
	return window, err
}

// rereadWindow adds the names of further reads to window, until the directory is unchanged during one.
// A read of several system calls omits both a name that is created behind its position, and one that is deleted ahead of it.
func (l *directoryLister) rereadWindow(file *os.File, window *listingWindow) error {
	modifiedAt := window.modifiedAt
	for range maxRereadCount {
		previousNames := slices.Clone(window.names)
		if _, err := file.Seek(0, io.SeekStart); err != nil {
			return err
		} else if _, err := l.readWindow(file, window); err != nil {
			return err
		}
		info, err := file.Stat()
		// The time alone can be too coarse, or cached.
		if err != nil || info.ModTime().Equal(modifiedAt) && slices.Equal(previousNames, window.names) {
			return err
		}
		modifiedAt = info.ModTime()
	}
	return nil
}

func (l *directoryLister) findWindow(request listingWindow) (listingWindow, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.windows = slices.DeleteFunc(l.windows, func(window listingWindow) bool { return time.Since(window.readAt) > windowLifetime })
	for _, window := range slices.Backward(l.windows) {
		if window.directory != request.directory || window.startAfter > request.startAfter {
			continue
		}
		window.names = window.names[sort.Search(len(window.names), func(index int) bool { return mayFollow(window.names[index], request.startAfter) }):]
		if window.isLast && window.modifiedAt.Equal(request.modifiedAt) || !window.isLast && len(window.names) > 0 {
			return window, true
		}
	}
	return listingWindow{}, false
}

func (l *directoryLister) readWindow(file *os.File, window *listingWindow) (entryCount int, err error) {
	prefix := strings.TrimPrefix(window.directory+"/", "/")
	readEntries := l.readEntries
	if readEntries == nil {
		readEntries = (*os.File).ReadDir
	}
	for err == nil {
		var entries []os.DirEntry
		entries, err = readEntries(file, listPageObjects)
		entryCount += len(entries)
		for _, entry := range entries {
			name := prefix + entry.Name()
			if entry.IsDir() {
				name += "/"
			}
			if entry.Name() != temporaryDirectory && mayFollow(name, window.startAfter) {
				window.names = append(window.names, name)
			}
		}
		if err != nil || len(window.names) > 2*l.windowNameCount {
			slices.Sort(window.names)
			if window.names = slices.Compact(window.names); len(window.names) > l.windowNameCount {
				window.names, window.isLast = slices.Delete(window.names, l.windowNameCount, len(window.names)), false
			}
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return entryCount, err
}

// mayFollow reports whether name, or a name under it if it is a subdirectory, sorts after startAfter.
func mayFollow(name, startAfter string) bool {
	return name > startAfter || strings.HasSuffix(name, "/") && strings.HasPrefix(startAfter, name) && startAfter != name+directoryEnd
}

// iterateNames yields the names of directory that mayFollow startAfter. An error is the last element.
func (l *directoryLister) iterateNames(rootPath, directory, startAfter string, isComplete bool) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for position := startAfter; ; {
			window, err := l.listWindow(rootPath, directory, position, isComplete)
			if err != nil {
				yield("", err)
				return
			}
			for _, position = range window.names {
				if !yield(position, nil) {
					return
				}
			}
			if window.isLast {
				return
			}
			if strings.HasSuffix(position, "/") {
				position += directoryEnd
			}
		}
	}
}
