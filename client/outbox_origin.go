package client

import (
	"os"
	"path/filepath"
)

// outboxOriginName is an empty file that is never written. Its change time survives
// a mount that renumbers inodes, and no program can set it in a copy.
const outboxOriginName = "outbox.origin"

// loadOriginChangeTime creates the file if it is missing. It returns 0 on an error, such as a full disk, which must not prevent sending.
func loadOriginChangeTime(directory string) int64 {
	file, err := os.OpenFile(filepath.Join(directory, outboxOriginName), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return 0
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil || file.Sync() != nil || syncDirectory(directory) != nil {
		return 0
	}
	return getChangeTime(info)
}

// isCopied reports whether the entry was appended in another directory. Either value
// can change without a copy: the inode number at a mount, and the change time at a chown.
func (l *outboxLog) isCopied(identity entryIdentity) bool {
	hasSameOrigin := l.originChangeTime != 0 && identity.OriginChangeTime == l.originChangeTime
	return identity.DirectoryInode != l.directoryInode && !hasSameOrigin
}
