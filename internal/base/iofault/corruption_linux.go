package iofault

import "syscall"

// corruptionErrors are EFSBADCRC and EFSCORRUPTED of ext4, XFS and btrfs.
var corruptionErrors = []error{syscall.EBADMSG, syscall.EUCLEAN}
